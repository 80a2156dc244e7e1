# rtpengine deleted the saved calls that it could not read during an outage

**How it showed.** rtpengine restarted with 400 saved calls, and one group of three was frozen for 35 s while it read them back. Afterwards the store had 368, in every run.

**Found by** an independent tester, on real processes.

**Cause.** After `--timeout` the proxy answered the waiting `GET`s with `ERR not applied`. One Redis server never fails a read for lack of time, so rtpengine 10.5 takes any failure for a bad record.
It sends `DEL` on another connection. That waited in the proxy, and was applied when the group returned.

**The first fix.** The proxy remembers for a minute the keys whose read the fleet did not answer, and refuses the first `DEL` or `UNLINK` of such a key with `ERR not applied`.
It forgets a key as soon as the fleet answers a command on it. Also, a read now waits for the whole of `--timeout`. It used to end after the Go client's 90 s, which only a write must.

With the real rtpengine and 400 calls:

| `--timeout` | outage | rtpengine has | the store has | rtpengine has, after another restart |
|---|---|---|---|---|
| 30 s, before the fix | 35 s | 368 | 368 | 368 |
| 30 s | 35 s | 368 | 400 | 400 |
| 10 minutes | 100 s | 400 | 400 | 400 |

So rtpengine still starts without a call whose read outlasts the timeout, since it never asks twice. Its page gave it a long timeout.

**Rejected, without a run.** Closing the connection in place of the error would be worse. Every later `GET` on it would fail at once, and the `DEL`s go over another.
A read that ignored the timeout would hold back the replies of the writes behind it, which a library then [sends again](proxy-timeout-starts-late.md).

**Cost.** A program that does mean to delete a key, in the minute after a failed read of it and with no command on it between, gets an error and must send the delete again.
That can reach a script of Kamailio's `ndb_redis`. FreeRADIUS's `rediswho` sends no reads of keys and no deletes. Transactions are not covered, neither their reads nor their deletes.
The proxy keeps the hashes of at most 65,536 keys, which take a few MiB, and every command takes one lock in the minute after a failed read.

**A second tester** ran the real rtpengine with 200 calls, also in front of voters of `6876a3c`, and saw the tests fail without the fix. With one proxy, no refused delete got through.
The proxy's listings still gave up after 90 s, so rtpengine exited after 91 s of an outage that began before its `KEYS`. They now wait too, and it restored every call after 110 s. The sidecar example lacked that timeout.
A third tester saw the listings' test fail without that change. With `--timeout 1h` and a group down, 400 programs that sent `KEYS` and hung up still counted against `--max-clients` two minutes later, with or without it. So keep such a proxy for rtpengine alone: [that bug](programs-that-have-hung-up-fill-the-proxy.md) is fixed only in part.

**What that left open.**

| case | what happened |
|---|---|
| The timeout passes, or the proxy is stopped or killed, during the restore | rtpengine served with 168, 41 and 12 calls, and the store kept 200 |
| It then takes 1,000 new calls, and restarts | Some had the ports of the unread calls. It deleted 42, 218 and 268 calls, old and new, that it could not bind. With no fault it deleted none |
| `redis-write` names a second proxy | That one knew of no failed read, and 32 calls were deleted. With the same proxy, none was |
| `redis-cmd-timeout` or `subscribe-keyspace` is set | One call was deleted. With the second, rtpengine also hung |

rtpengine goes on after any failed `GET`, whether it got an error or a closed connection, and a proxy that has died can send nothing else. So no reply makes it wait or exit.
The delete of a call whose ports are taken follows a read that succeeded, and looks like any other. After a timeout of rtpengine's own, the proxy has failed no read.
A second proxy could learn of a failed read only through the fleet, whose group is down.

## The second fix: a read waits

Remembering failed reads treated the symptom. Now no read fails for lack of time, and that memory is deleted, with the advice of `--timeout 1h`. A second proxy has no failed read to act on.
With the defaults, 200 saved calls and a group frozen for 35 s, the real rtpengine restored all 200, where it had restored 168.

A write's reply may be queued behind a read that waits. There were three choices when that write's time is up.

| choice | result |
|---|---|
| go on waiting | the program's own timeout passes, and its library sends an applied write again |
| close the connection | the same resend, sooner. The read fails too |
| **fail the reads ahead of it** | every reply is true and in time. rtpengine reads on connections that carry no write |

Reads that wait for ever could also hold the proxy's room for ever. Those that were sent before their group was known to be late now move, after one timeout, to their connection's buffers, which eviction bounds.
A command that waits among late groups asks each second whether its own is still late. And a connection from before a loss starts nothing once the loss is known, so a `DEL` cannot slip through between the closing of two connections.

**What remains is rtpengine's own.** With 200 calls and the store killed at the 50th `GET`, it went on with 49 on Redis and 39 on the proxy. With `redis-cmd-timeout` and a freeze, it deleted one call from each.

**Tests.** `programs.TestRTPEngineRestoresACallAcrossAnOutageThatOutlastsTheTimeout`, `proxy.TestAReadWaitsUntilItIsAnswered`, `proxy.TestAReadFailsOnlyToLetTheReplyOfAWriteLeaveInTime` and `proxy.TestReadsThatWaitLeaveRoomForOtherGroups`.
`programs.TestRTPEngineGoesOnWithoutACallIfItsStoreDiesAsItStarts` shows the rest, on both stores.
