# A stale pledge left hash slots with no owner

**Found by** reading, and shown in a unit test. No run has met it.

**How it showed.** A group is recovered, and drops one witness before its first note there, so that witness keeps the [pledge](two-recoveries-at-once-share-a-hash-slot.md). Hash slots then move to the group. Later it stops, and loses its other record.
The next plan went back to the pledge. It listed the moved hash slots as deleted, and gave them to nobody.

**Cause.** Only a move away from the group made a pledge void.

**Fix.** So does a finished move to the group, which proves that the pledge was carried out. The plan then infers the hash slots as it would without one, and pledges them under a higher ballot.

**Not chosen.** Voiding it whenever any record has a later epoch. A third group's record can show a move whose parcel is still frozen, at a source that has since lost its records. The pledge's order may then still arrive.

**What remains.** So the rule needs whole records of all the other groups in service. If two have lost theirs, recover the one without the pledge first.

**Test.** `TestAPledgeIsVoidOnceAMoveToItsGroupHasFinished`, with a mutant.
