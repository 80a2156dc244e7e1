# A shared connection's resend counted twice, and so did pipelines with reads

**Found by** an independent tester (a model), on real processes. The only fault was a paused group. These were gaps in [the refusal of resends](a-librarys-resend-counted-twice.md).

| how it showed | cause | fix |
|---|---|---|
| ioredis made one `INCR`, and a `GET` every 20 ms. The counter was 2 after a pause of 1.5 s, and 4 after 4 s | A program counted as waiting only if it had sent nothing for 100 ms | It also counts if a reply was due, and there had been none to send for 100 ms |
| A library sent `QUIT` as it gave up | The input ended at the `QUIT`, before the hang-up could be seen | A `QUIT` waits for the commands before it, if one of them would count twice |
| `INCR`, then a `GET` that waited behind another program's writes: four attempts counted 4 | A pipeline was unanswered only if it had a job, or a write that had not begun | Any wait of the reader counts |
| 300 `GET`s, then `INCR`: four attempts counted 2 | The attempts reach the write in any order. The third took the first's lapse, which was the only one that the second could take | A resend takes the latest ticket that it may, and the earliest deadline |

Three more were found while fixing those.

- An attempt that ended with no write in progress got no ticket, and its lapse had that of the next departure. If that was the next attempt's own, the attempt was applied. A lapse now always has its own ticket.
- Any new input made the proxy forget a write that it had answered or refused, though the rest of its pipeline was waiting. On a shared connection, a resend was then applied. A write is now kept until its pipeline's last reply has been sent. A first fix kept it only until its own was, and a random test still counted 15 of 120 calls twice.
- With several databases, a transaction whose `EXEC` was waiting to start was remembered once for each. So honest twins were refused too often.

| option | |
|---|---|
| **Either direction has been quiet for 100 ms** | A busy connection that closes while its replies flow leaves nothing behind. One that is cut off in that state, and resent, still counts twice |
| The oldest unanswered command is 100 ms old | Not built. That is also true of a loader that streams writes to a healthy fleet, and closes. Its next run would be refused, and would never read the errors |
| Take a `QUIT` after 100 ms for giving up | Not built. A program that quits and waits for its replies would cost an honest twin an error |
| Take the newest lapse, with its deadline | Built, and dropped: one program's resend then shortens the five seconds of another's |

**Cost.** If a shared connection closes in a stall of 100 ms, an honest twin of each of its unanswered writes can be refused once, unseen if its own program reads no replies.
At first such a stall needed no outage, since a connection also waits for the writes of one that has hung up. A program sent a backlog of the same `INCR` on one connection after another, and closed each without waiting. It had 249 of 1,200 refused, where it had none before. Programs that waited for their replies, or sent `QUIT`, had none. [That is fixed](a-loaders-writes-were-refused-unseen.md).
Release 7 promised to apply all such writes, so the rest is a known issue (`proxy.TestOpenBugANewWriteThatLooksLikeAResendIsDroppedUnseen`). [No rule tells the two apart](a-librarys-resend-counted-twice.md#no-fix-exists-for-what-is-left).
Each batch of replies reads the clock, and each read of a socket takes the outbox's lock.

**Tests.** `proxy.TestAResendIsRefusedThoughItsProgramWasNeverSilent`, and the others in its file.
