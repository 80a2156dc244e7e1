# A lost source's parcel arrives after its recovery, and a hash slot has two owners

**Found by** the project's own earlier work, which had only noted it as a limit. The outside review of `6876a3c` listed it as a bug.

**How it showed.** The model of moves found it, and it was written down as a limit. The simulator withheld such parcels once a folder had been lost or copied.

**Cause.** A small parcel was installed by its first batch. Until that arrived, only the source's disks and one folder knew of the move, so a `recover` from another folder gave the hash slots back to the source.

**Fix.** The first batch is never the last. So the target has logged the signed order before any batch that could install it is sent. The plan hears of it there, and the recovered source freezes the move again.
The simulator now delivers every late batch. A target that forgets those first pieces, as by a recovery of its own, installs nothing from the last batch alone, though it would from late copies of both.

**Cost.** Hash slots of a small move are frozen for one more round trip and commit in the target. No format changes.

**Test.** `TestALostSourcesLastBatchMakesNoSecondOwner`.

**A second reader** sent parcels, one of them with no sessions, from this build to 6876a3c and from that to this, and all arrived. The mutant is caught.
