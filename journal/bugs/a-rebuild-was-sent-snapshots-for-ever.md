# A rebuild was sent snapshots for as long as the writes went on

**Found by** an independent tester (a model).

**How it showed.** A voter was rebuilt on a disk that took three times the rate of writes. After one pause of eight seconds it got six snapshots in 150 s, and was never ready.

**Cause.** It stored more slowly than it received, so it acknowledged one snapshot after the next had arrived. Raft went on from that acknowledgement, where the leader had kept no entries, and so began a third, and so on.

**Fix.** A voter takes a snapshot's last chunk only once every earlier acknowledgement has left, and the leader repeats that chunk meanwhile. So a stalled disk is also sent only one more snapshot.
Our first fix dropped those acknowledgements instead. Seed 59 of `TestRandomInTwoSites` then had a slow learner get five small snapshots a second, and never acknowledge any.
Keeping the entries after the oldest unacknowledged snapshot would have cost the leader memory that it [may not have](slow-followers-got-every-write-refused.md).

**Cost.** The leader keeps its view of the store open while that chunk waits.

**Test.** `TestAVoterThatStoresASnapshotSlowlyIsNotSentThemForEver`.
