# A resize stopped every take from a large pool

**Found by** an independent tester (a model), on real processes and a busy machine.

**How it showed.** With a million addresses in use, a grow from one group to two froze the pool's hash slot for 17 s, and the shrink back for 15 s. The plan gave no warning.

**Cause.** All of a pool's reservations are in one hash slot, which moves as one parcel. The plan chose hash slots by their numbers alone.

**Fix.** The plan already had each leader's bytes by hash slot. A group now gives its large ones away last. Large means over 4 MiB, and over eight times the group's median.
The plan of a shrink or a `move` names each that it moves.

**The first fix had a bug,** which a second tester found. A full group had all its data in 40 large hash tags, so a grow moved none of it, and every tenant still got `OOM`.
A group now spares only its largest, and further ones up to a quarter of its bytes. The test of sparing therefore got ordinary data beside its two large hash slots, with the same assertions. `moves.TestAGrowMovesDataThatIsAllInLargeHashSlots` has the other case.

A repeated or resumed command need not arrive at the same hash slots. How many each group gives follows from the map alone, so any choice ends at an even map, from which no further plan moves anything.
Two operators whose choices differ are like two who began at different times: one is told to run the command again.

**Cost.** One more range in the map for each hash slot that stays. If a route would then be too long, the plan spares none. Nor does it for a leader that does not report in time.
Large hash slots gather in the older groups, until `move` spreads them.

**What is left.** A group that is retired has no choice. To move a hash slot without a pause, the target would have to copy it first and then catch up, which is another protocol of moves.

**Tests.** `moves.TestAResizeMovesALargeHashSlotOnlyIfItMust`, and `moves.TestOpenBugAShrinkMovesALargeHashSlotInOnePiece` for the rest.
