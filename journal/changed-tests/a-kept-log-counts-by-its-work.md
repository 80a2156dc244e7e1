# A kept log counts by its work

`TestAVoterThatHasRestartedStillAllowsForCompressionInItsLog` required a checkpoint once the log was half the size of a *compressed* snapshot, also after a restart.
That rule kept the replay of a short log bounded. [It has been given up on purpose](../checkpoint-turns.md): a log may now reach half the state's size before compression, and the work of replaying it is counted directly.

`TestAVoterThatHasRestartedStillCountsTheWorkInItsLog` demands of the new rule what the old test did of the old one: that a restart does not forget what a short log costs to replay.
It also requires that no checkpoint came before the restart. Its mutant leaves the kept log's work out, and is caught.

**It is weaker in one way:** nothing now bounds a log by the compressed size of its snapshot.

**A model's second reading:** as strict for the new rule, and it hides no fault. It needs the work of two earlier processes to add up, where the old test had one restart, and its mutant was caught again.
No document promised the bound that has gone. The promised one, on the disk, holds by calculation for a voter that finishes its checkpoints: a log takes at most its state and 288 MiB.
As in release 7, each restart during a checkpoint lets the next one add up to three tenths of the state and 128 MiB to that.
