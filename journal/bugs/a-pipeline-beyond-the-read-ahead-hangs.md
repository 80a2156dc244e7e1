# A pipeline beyond the read-ahead hung

**Found by** an independent tester of suspected bugs (a model).

**How it showed.** redis-py wrote 400 MB of commands behind 100 MB of replies. It hung, sent the pipeline again, and one `INCR` gave 2.

**Cause.** [Reading ahead](a-long-pipeline-deadlocks.md) stops at half of the clients' memory, and each side then waited for the other.

**Fix.** After five seconds of that, the voter reads on and only counts the commands. Each gets an error, and the connection then ends, so that no part of a transaction runs alone.

**Test.** `frontend.TestAPipelineThatIsTooLongToKeepGetsErrorsAndDoesNotHang`.
