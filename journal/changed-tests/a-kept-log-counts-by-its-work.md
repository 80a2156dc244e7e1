# A kept log counts by its work

`TestAVoterThatHasRestartedStillAllowsForCompressionInItsLog` required a checkpoint once the log was half the size of a *compressed* snapshot, also after a restart.
That rule kept the replay of a short log bounded. [It has been given up on purpose](../checkpoint-turns.md): a log may now reach half the state's size before compression, and the work of replaying it is counted directly.

`TestAVoterThatHasRestartedStillCountsTheWorkInItsLog` demands of the new rule what the old test did of the old one: that a restart does not forget what a short log costs to replay.
It also requires that no checkpoint came before the restart. Its mutant leaves the kept log's work out, and is caught.

**It is weaker in one way:** nothing now bounds a log by the compressed size of its snapshot. No second reader has seen this yet.
