# A thief that has been given a seat is believed, and can change or destroy its group's sessions

**Found by** a developer or a reviewer, during the work on a related bug. No closer record was kept.

This is [a limit](../../docs/limits.md#a-thief-with-a-seat): no protocol that tolerates only crashes can close it.

**How it shows.** A seated voter tells another that it leads a new term, and that a well-formed delete is committed. The other applies it.
By the same means it can write any session, give each voter a different log, send an empty snapshot, retire other voters, use up versions or log time, and send writes until memory runs out. Only the delete has a test.
[Malformed entries and snapshots](a-seated-thief-crashes-its-group.md) are refused.

**Cause.** Raft has a follower believe whatever well-formed entry its leader sends.

**Why it is a limit.** No check can help. Take two runs. In one, a voter's pod has moved to an empty disk, it has been seated and elected, and a client with a good password has asked it for a delete. In the other, a thief with that slot's
certificate has done the same with no client. Only the leader sees a client, so every follower gets the same bytes in both runs. Promise 1 demands that they apply the delete in the first.

To tell the two apart, each client would have to sign its commands, which a stock Redis client cannot. To stop the thief from telling voters different things, a quorum would have to be four of five, with signed votes, and the group would then survive one crash in place of two.
Neither was built.

**What limits it.** The thief needs a slot's certificate, changed code, and that slot's voter dead or silent for three seconds. Revoking its host shuts it out, and a restore undoes what it did.

**Cost.** Nothing was changed.

**Test.** `TestASeatedThiefDeletesASessionThatNoClientDeleted`.
