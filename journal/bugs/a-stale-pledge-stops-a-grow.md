# A stale pledge would have stopped a grow

**Found by** reading, and shown in a unit test. No run has met it.

**How it would show.** A group that owns no hash slots is recovered, and drops one witness before its first note there, so [that witness keeps the pledge](a-stale-pledge-leaves-hash-slots-with-no-owner.md). A shrink then retires the group.
A later grow plans to found it with the pledge, whose bar is from before the shrink. Voters refuse such a founding, and every repeat makes the same plan.

**Cause.** Only a move made a pledge void, and this group had nothing to move.

**Fix.** A pledge of no hash slots is also void if its group is out of service, and was retired under a later bar. Voters refuse its order on the same condition.

**Test.** `TestAnEmptyGroupsPledgeEndsWithItsRetirement` fails without it. The simulator has no scenario for it, and there is no mutant.
