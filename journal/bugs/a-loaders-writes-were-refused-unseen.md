# A loader's writes were refused unseen, with no fault

**Found by** the author (a model) of [the change that caused it](a-shared-connections-resend-counted-twice.md), on real processes.

**How it showed.** A program streamed the same `INCR` on one connection after another, and closed each with a backlog unanswered. 249 of 1,200 were refused, and it read no error. With six connections that mixed the `INCR`s with `SET`s of another group, 800 of 1,200 were.

**Cause.** Each connection waits for the writes of the last. After 100 ms of that it counted as stalled, so its close was taken for giving up, and the next connection's writes for resends.

**Fix.** A wait behind departed connections is no stall if the fleet has answered one of them within 100 ms. That holds through a chain of waits, and just after the wait has ended. Only the wait of a connection's next reply counts, so a `GET` in a moving queue does not excuse an earlier `INCR` whose group is paused. The mixed program now has 1,200 of 1,200 applied.

| option | |
|---|---|
| **Follow the waits when the connection ends** | Exact, and needs no timer |
| Use `progressAt`, which the waits already keep | Not built. It is polled, up to 500 ms apart at each link of a chain. Polling faster would cost most in an outage |
| Excuse any stall while some departed connection is answered | Not built. One live group would hide the pause of another |
| Count only a program's silence, as before | Not built. A shared connection's resend would count twice in every pause |

**Cost.** A busy connection that is cut while it waits in a moving queue, and is resent, counts twice again. An answer to a departed connection reads the clock, and a wait for one takes a lock.
A loader that reads no replies is still refused if it closes in a real stall of 100 ms, or after 100 ms of its own silence. Both of those, and the double count, are known issues.

**Tests.** `proxy.TestLoadersThatWaitBehindEachOtherLoseNothing`, and the others in its file.
