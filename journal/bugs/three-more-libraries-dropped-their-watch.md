# redis-py, phpredis and Lettuce dropped their `WATCH` too

**Found by** an independent tester (a model), with redis-py 7.4 on real processes. We then checked every library that the manual names.

**How it showed.** A confirmed `INCRBY` was undone by a transaction that had watched the key, when the leader was killed, restarted or paused. Under load, 44 of 1,529 commits repeated an earlier value.

**Cause.** As with [ioredis](ioredis-drops-its-watch.md), the library sends the transaction on a connection that has no watch.

| library | its source | in a failover | now |
|---|---|---|---|
| redis-py 7.4.0 | its cluster transaction, new in 6.1, changes connection in silence | lost the update | refused from version 6, or with no version |
| phpredis 5.3.7, and the source of 6.3 | notices a lost connection, but follows a redirect of any command and then sends `MULTI` there | lost the update when the leader was deposed | is not redirected while it watches |
| Lettuce, the source of 8.0 | connects again by itself, and keeps no record of a watch | not run, since no registry here has it | refused |
| go-redis 9.24 | keeps to one connection, or begins again with a new `WATCH` | kept the update | served |
| rueidis 1.0.80, with `Dedicated` | keeps to one connection | kept the update | served |
| node-redis 6.4.0, with `getNodeClientForKey` | fails the transaction after connecting again | kept the update | served |
| ioredis 6.2.0, iovalkey 0.4.0, GLIDE 2.6.2 | no newer release | | refused, as before |

hiredis, libvalkey and redis-plus-plus use the proxy, which refuses every `WATCH`. The source of redis-py 8.2 looks mended, but we could not run it, so it is refused too.

**Fix.** redis-py and Lettuce are refused by their names. phpredis gives none, and its connection looks like that of any program that writes the protocol itself.
So a nameless connection in RESP2 gets `CLUSTERDOWN` in place of `MOVED` for as long as it watches, if its leader has changed or a watched key has left. phpredis turns that word into an exception. After `TRYAGAIN` it would say that the key is absent.

**Cost.** Programs that watch with redis-py 6 or later, even with its client of one server, or with Lettuce, must use `IFVERSION`. A nameless client must send `UNWATCH`, or connect again, before it is redirected.

**What remains.** phpredis can also reload its whole map after another group's redirect. If the program asks that group while it watches, its transaction still goes to a new connection.
Only refusing every nameless `WATCH` would stop that, which [was tried and undone](ioredis-drops-its-watch.md).

**Nothing tells it from a sound client.** A stand-in server recorded three programs that watch and read a key: `RedisCluster` of phpredis 5.3.7, its client of one server, and redis-py 4.3.4.
Each sent `WATCH k` and `GET k` as its connection's first commands, byte for byte the same. The last two keep to that connection. The first also sends `CLUSTER SLOTS`, but on another connection, perhaps to another voter, as any cluster client on its machine does.
The fleet takes part in the bad run at three points, and at each a sound run looks the same:

| it could refuse | but the same bytes come from | so it would have to |
|---|---|---|
| the `WATCH` | those two clients, `redis-cli`, and a phpredis that keeps to one hash slot, as the manual says | take `WATCH` from every client that cannot give a name |
| the other group's redirect | a phpredis that watches nothing. That group has not seen the watch | leave every nameless client with a deposed leader |
| the `MULTI` at the new leader | a second worker that never watched, while the first has given up | refuse nameless transactions on that hash slot for ever, since the first may come at any time |

**Tests.** `stock.TestNoLibraryLosesAnUpdateUnderItsWatch`, `stock.TestALibraryFollowsAWatchedKeyToAnotherGroup`, `frontend.TestLettuceAndRedisPyWithClusterTransactionsAreRefusedAWatch` and `frontend.TestAClientThatMayBePhpredisIsNotRedirectedAwayFromItsWatch`.

## A second reading

**The proof does not stand as one that no fix exists,** so this stays a known issue. It does show that some sound command must be refused. But its first row is wrong about the price.

- Any client can give a name, with `CLIENT SETNAME` or `CLIENT SETINFO`. The same price was accepted for [`watch` in lower case](a-sound-client-is-refused-its-watch.md): it loses nothing, shows at once, and has a remedy of one line.
- The bad run needs a second group. Two of the three recorded programs are clients of one server, which follow no redirect, and so have little use for such a fleet.

So the fix is to refuse `WATCH` to a nameless client in RESP2 if the fleet has more than one group. It was not made, because it is not clear that users gain.
Every phpredis program that keeps to one hash slot would lose `WATCH`, as would `redis-cli` and programs that write the protocol themselves, and some would find out only when their fleet grows. Those that gain have ignored the manual, and met two failovers within one watch.

## No fix spares the programs that follow the manual

**One failover is enough.** It was thought to take two. With phpredis 5.3.7 and two real groups, the update was lost when only the other group's leader had been deposed. It was kept, with one failover or two, if the program kept to the watched hash slot.

**Claim.** Any rule that saves this update also fails, without end, some program that follows the manual. The fleet may pool all that its voters know.

Take two runs on one machine. The key `k` is in group A, and `j` in group B, whose leader changes.

| connection | bytes | in the bad run, sent by | in the good run, sent by |
|---|---|---|---|
| two | `CLUSTER SLOTS` | P, and an idle client | P and Q |
| X | `WATCH k`, `GET k` | P | P |
| Y | `GET j`, which gets `MOVED` | P | Q |
| another | `CLUSTER SLOTS` | P | Q |
| X | closes | P, which has reloaded its map | P, which has nothing to write, and ends |
| Z | `MULTI`, `SET k`, `EXEC` | P | Q, which never watched |

Another client writes `k` before Z. All are phpredis, and in the good run both follow the manual. The fleet gets the same bytes at the same times, so it answers both runs alike. If it serves every row, the update is lost. So it must refuse one, and refuse it again whenever it is repeated, since the program of the bad run can repeat it too.

1. **X, or the first map.** Nothing yet tells these from any other phpredis. So none could watch.
2. **Y's redirect, or the second map,** for as long as X watches. P may keep its watch for any time, and a busy machine always has one. Meanwhile Q could not follow a failover, or no phpredis could start there. Y is also just what `redis-cli -c` sends.
3. **Z.** P may send it at any later time, and other programs may send the same bytes before it. Each of those is P's in some run that looks the same. So after one program has ended while it watched, and `k` has changed, no such client could run an unwatched transaction on that hash slot again.

**Other replies were considered,** which would keep phpredis from reloading its map. It reloads because the new leader is listed as a replica, but without the replicas phpredis 5 crashes at a redirect. `ASK` would leave it with the old leader for ever. Neither was built.

**What the proof allows** is a narrower window: A could fail the next unwatched transaction from that machine, once. Under load another worker would take that refusal, and the update would still be lost. So sound programs would get a null that they do not expect, and the bug would stay.

**Verdict of a second reader (a model): the claim is true, and the bug stays a known issue.** The two runs do look the same, so some program that follows the manual must be refused. But its first way out is a fix: refuse `WATCH` to a nameless client in a fleet of several groups.
That breaks none of the five promises, and is what Muster does to ioredis. It costs sound programs a line, and a cost is no proof while an update can be lost under the defaults.
