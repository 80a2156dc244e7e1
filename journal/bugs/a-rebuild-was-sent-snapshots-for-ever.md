# A rebuild was sent snapshots for as long as the writes went on

**Found by** an independent tester (a model).

**How it showed.** A voter was rebuilt on a disk that took three times the rate of writes. After one pause of eight seconds it got six snapshots in 150 s, and was never ready.

**Cause.** It stored more slowly than it received, so it acknowledged one snapshot after the next had arrived. Raft went on from that acknowledgement, where the leader had kept no entries, and so began a third, and so on.

**Fix.** The leader remembers the last snapshot that each voter has received whole. If Raft asks for another while the entries after that one are still there, it says once that this has been sent. The voter refuses the next probe, and Raft goes on from the end of its log.

| what failed | why |
|---|---|
| the voter drops its waiting acknowledgements when a snapshot arrives | in seed 59 of `TestRandomInTwoSites`, a slow learner got five small snapshots a second, and never acknowledged any |
| it takes a snapshot's last chunk only once those have left | in seed 88, a slow voter's memory was always ten seconds behind, so it was never ready |
| the leader keeps the entries after the oldest unacknowledged snapshot | not built: that takes memory which it [may not have](slow-followers-got-every-write-refused.md) |

**Cost.** One more round trip.

**Test.** `TestAVoterThatStoresASnapshotSlowlyIsNotSentThemForEver`.
