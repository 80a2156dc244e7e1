# An ioredis pipeline can take effect out of order (open)

**Found by** an independent tester, on real processes.

**How it showed.** Pipelines of four `SET`s of one key ran while a group's five voters were killed and restarted. In each of three runs, 25 to 29 pipelines got no error, and yet took effect out of order. None did in 28,988 pipelines when only the leader failed.

**Cause.** The voters keep a connection's order by starting nothing after a refusal, and rely on the client to resend in order. ioredis 6.2 takes each redirected command out of its pipeline.
If the next connection then closes, it retries each on a voter that it picks at random, so they reach the leader after different numbers of redirects. That is from reading ioredis and counting its errors, and not from tracing each command.

**Why the voters do not prevent it.** The leader gets the same bytes, on a connection that has been refused nothing, as from a program that sent those commands in that order. The voter that died is the only one that saw their real order after the redirect.
The first voter could withhold its redirect. But ioredis also puts a program's independent calls on one connection, and they look just like a pipeline, so each change of leader would fail them all, and ioredis would not learn of the new leader.

A second reader agrees about the leader, but not that no fix is possible. Voters recognize ioredis, so the first one could redirect one command, which names the new leader, and give the later ones an error that ioredis does not resend.
Each change of leader would then fail most of the calls that such a program has in flight, to prevent what has been seen only when a whole group restarts. That has not been tried.

**What was tried.** With `retryDelayOnFailover` and `retryDelayOnClusterDown` at 0, as in [the documents' snippet](../docs/start/redis-libraries.md#from-nodejs), none of 6,912 successful pipelines was out of order in the same fault. The program then gets the errors, and repeats the pipeline.
With `multi()` and the default settings, none of 7,260 was.

**Cost.** Nothing was changed.

**Test.** `frontend.TestOpenBugALibraryThatResendsAPipelineByDifferentRoutesLosesItsOrder`.
