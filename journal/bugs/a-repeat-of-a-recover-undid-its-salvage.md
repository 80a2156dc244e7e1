# A repeat of a recover undid its salvage

**Found by** a search of fresh seeds: 930013401 of `TestRandomMoves`.

**How it showed.** A `recover` with a salvage was abandoned eleven times, since its founder lacked the sessions that the order named. Nothing was lost.

**Cause.** Each command sends the salvaged sessions under a name of its own, and a founder kept only those of the name that came last.
A slow disk made many commands share one survey, so they all sent at once, and the one that gave the order was rarely the last. Real commands in one folder take turns, so it takes several folders.

**Fix.** A founder keeps one list of pieces, and how many of them each command has sent. A piece with the same bytes as the one in its place is shared.
One that differs replaces the list from there on, and the commands that had sent the old one are forgotten. So an order still gets exactly the bytes that its own command sent, or is abandoned.

| also considered | why not |
|---|---|
| keep each command's pieces | the founder's memory would grow by the whole salvage with each repeat |
| name the pieces after the plan | two readings of a serving group can differ, and a mixture of their pieces could lack sessions |
| have the simulated operator run one command at a time | that is a lighter workload |

**Cost.** One comparison of each repeated piece. Commands that send different bytes, as from a source that serves, still displace each other: the last one's order succeeds.

**Test.** `TestARepeatOfARecoverDoesNotTakeAwayItsSalvagedSessions`, and `TestAnOrderGetsExactlyThePiecesOfItsOwnCommandOrNone`.
