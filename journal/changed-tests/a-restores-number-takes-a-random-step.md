# A restore's number takes a random step

`sim.TestARestoreOnEmptyDisksIsNumberedFromTheWitnesses` required the witnesses' number plus one. That very rule gave a forgotten restore's tag again whenever the witnesses had been rolled back: see [the bug](../bugs/a-listing-across-a-restore-skips-sessions.md).

It now requires a step of 1 to 2,047. A founder that ignored the witnesses would land there in one seed of 4,000, as it did on the old exact number. `session.TestWithWitnessesNoTagComesAgainThoughEveryDiskIsLost` now takes the longest step each time, which is the worst case.

`proxy.TestAScanGoesThroughEveryGroupAndStartsAgainIfHashSlotsMove` has one more step. The proxy's cursor has no spare bits now, so after a move it is the group that refuses the wrong tag. The scan must still start again.

A second reader (a model) found all three as strict. A step of zero still fails, the range is exactly the rule's, and the proxy's test pins the refused cursor as well as the new start.
