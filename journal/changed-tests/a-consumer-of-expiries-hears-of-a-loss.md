# A consumer of expiries hears of a loss

The simulator required `missed` to be 0 for a consumer of expiries even after a lossy recover, which [was the bug](../bugs/consumers-are-not-told-of-a-loss.md).
It now allows one for each restore or lossy recover that has been ordered, and otherwise none. It still accounts for every event.

That bound was at first for each page, and a second reader (a model) saw that a gap on every page would pass. It is now for the total of a group's pages, in which a page that is read again counts once: `TestOneLossExcusesOneGapInAllPages`.
The total begins again at an operator's order, which may renumber a gap or undo its acknowledgement, and at a move, which may bring one from another group.

`TestAnAcknowledgementOfEventsThatARecoverLostDiscardsNoOthers` requires exactly 1, with all 40 events as before.

The audit's consumers now acknowledge that news, and so go on reading. Without a lossy fault, its Go consumer still fails on it.

A second reader (a model) then read the total. It is looser than at `85a9e87a` only by the news itself: a run with no lossy order still allows no gap, and every event is still accounted for.
