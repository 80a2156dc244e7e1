# rtpengine deleted the saved calls that it could not read during an outage

**How it showed.** rtpengine restarted with 400 saved calls, and one group of three was frozen for 35 s while it read them back. Afterwards the store had 368, in every run.

**Found by** an independent tester, on real processes.

**Cause.** After `--timeout` the proxy answered the waiting `GET`s with `ERR not applied`. One Redis server never fails a read for lack of time, so rtpengine 10.5 takes any failure for a bad record.
It sends `DEL` on another connection. That waited in the proxy, and was applied when the group returned.

**Fix.** The proxy remembers for a minute the keys whose read the fleet did not answer, and refuses the first `DEL` or `UNLINK` of such a key with `ERR not applied`.
It forgets a key as soon as the fleet answers a command on it. Also, a read now waits for the whole of `--timeout`. It used to end after the Go client's 90 s, which only a write must.

With the real rtpengine and 400 calls:

| `--timeout` | outage | rtpengine has | the store has | rtpengine has, after another restart |
|---|---|---|---|---|
| 30 s, before the fix | 35 s | 368 | 368 | 368 |
| 30 s | 35 s | 368 | 400 | 400 |
| 10 minutes | 100 s | 400 | 400 | 400 |

So rtpengine still starts without a call whose read outlasts the timeout, since it never asks twice. [Its page](../docs/start/rtpengine.md) now gives it a long timeout.

**Rejected, without a run.** Closing the connection in place of the error would be worse. Every later `GET` on it would fail at once, and the `DEL`s go over another.
A read that ignored the timeout would hold back the replies of the writes behind it, which a library then [sends again](bug-proxy-timeout-starts-late.md).

**Cost.** A program that does mean to delete a key, in the minute after a failed read of it and with no command on it between, gets an error and must send the delete again.
That can reach a script of Kamailio's `ndb_redis`. FreeRADIUS's `rediswho` sends no reads of keys and no deletes. Transactions are not covered, neither their reads nor their deletes.
The proxy keeps the hashes of at most 65,536 keys, which take a few MiB, and every command takes one lock in the minute after a failed read.

**Tests.** `proxy.TestAKeyIsNotDeletedBecauseItsReadTimedOut`, `proxy.TestAKeyIsNotDeletedBecauseItsReadFoundNoRoom`, `proxy.TestADeleteThatNoFailedReadExplainsIsApplied` and `proxy.TestAReadWaitsForTheWholeOfALongTimeout`.
