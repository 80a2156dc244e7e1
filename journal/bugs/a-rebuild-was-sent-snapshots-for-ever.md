# A rebuild was sent snapshots for as long as the writes went on

**Found by** an independent tester (a model).

**How it showed.** A voter was rebuilt on a disk that took three times the rate of writes. After one pause of eight seconds it got six snapshots in 150 s, and was never ready.

**Cause.** It stored more slowly than it received, so it acknowledged one snapshot after the next had arrived. Raft went on from that acknowledgement, where the leader had kept no entries, and so began a third, and so on.

**Fix.** A voter that installs a snapshot drops the acknowledgements that still wait for its disk. The leader then hears only of the latest snapshot, whose entries it has kept.
Keeping the entries after the oldest unacknowledged snapshot would have cost the leader memory that it [may not have](slow-followers-got-every-write-refused.md).

**Cost.** The leader sees no progress until the later snapshot is stored.

**Test.** `TestAVoterThatStoresASnapshotSlowlyIsNotSentThemForEver`.
