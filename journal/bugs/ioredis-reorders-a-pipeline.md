# An ioredis pipeline can take effect out of order

**Found by** an independent tester, on real processes.

**How it showed.** Pipelines of four `SET`s of one key ran while a group's five voters were killed and restarted. In each of three runs, 25 to 29 pipelines got no error, and yet took effect out of order. None did in 28,988 pipelines when only the leader failed.

**Cause.** The voters keep a connection's order by starting nothing after a refusal, and rely on the client to resend in order. ioredis 6.2 takes each redirected command out of its pipeline.
If the next connection then closes, it retries each on a voter that it picks at random, so they reach the leader after different numbers of redirects. That is from reading ioredis and counting its errors, and not from tracing each command.

**Why the voters do not prevent it.** The leader gets the same bytes, on a connection that has been refused nothing, as from a program that sent those commands in that order. The voter that died is the only one that saw their real order after the redirect.
The first voter could withhold its redirect. But ioredis also puts a program's independent calls on one connection, and they look just like a pipeline, so each change of leader would fail them all, and ioredis would not learn of the new leader.

**Three fixes that failed.** Voters recognize ioredis, so they can refuse it in other words. Each of these was built, and run with ioredis 6.2.0 against three groups of real voters.

1. Redirect the first command of each read from the socket, and give the later ones an `ERR`, which ioredis does not resend.
2. Say `CLUSTERDOWN` in place of `MOVED`. ioredis does not take a pipeline apart for that word: it reloads its map, and resends the whole.
3. Do as in 2, but only if the read has more than one command.

| | unchanged | 1 | 2 | 3 |
|---|---|---|---|---|
| pipelines out of order, in three runs of six restarts of the group | 15, 20, 1 | 0 | 0 | 0 |
| single calls that failed, of about 9,000, while six leaders were stopped with SIGTERM | 0 | 79 | 0 | 0 |
| `SESSION.GET`s that succeeded and failed **with no fault**, from 20 callers | 7,445 and 0 | 6,389 and 1,365 | 1,649 and 2 | 4,008 and 0 |
| the same from 500 callers | 129,749 and 0 | not run | 36,725 and 36 | 37,909 and 13 |
| sets of separate calls out of order, of about 8,000, while six leaders were killed | 86 | 4 | 115 | not run |

All three kept pipelines in order, and all three made calls fail in a healthy fleet. ioredis does not know where the key of a `SESSION` command is, so it depends on a redirect for most of them.
After `CLUSTERDOWN` it sends a single call to a voter at random, and gives up after 16 attempts. Keeping `MOVED` for those commands would spare them, but would leave their pipelines as they are now, so it was not built.

The last row shows that the bug is wider than pipelines. Its sets are four `SET`s and a `GET` of one key, called without awaiting each other. ioredis routes each by itself once the leader's connection is gone,
so they reach the new leader in another order, and no wording of a refusal prevented that. With both delays at 0, 13 of 8,899 such sets were still out of order.

**What helps.** With `retryDelayOnFailover` and `retryDelayOnClusterDown` at 0, as in [the documents' snippet](../../docs/start/redis-libraries.md#from-nodejs), none of 6,912 successful pipelines was out of order in the same fault. The program then gets the errors, and repeats the pipeline.
With `multi()` and the default settings, none of 7,260 was.

**Cost.** Nothing was changed.

**Test.** `frontend.TestALibraryThatResendsAPipelineByDifferentRoutesLosesItsOrder`.

**It is now a limit.** Against a real Redis 7.0 Cluster, with handovers and dropped connections, 27 of 12,634 pipelines succeeded out of order. `stock.TestIoredisReordersAPipelineOnRedisToo` first repeated that fault until one did, which took from 24 s to over four minutes. It now holds the redirected pipeline at the new master, and cuts its connection there.
