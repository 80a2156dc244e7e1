# One queue for the connections that have hung up
<!-- topic: Redis's protocol and programs -->

**The problem.** A program gives up on a write, hangs up, connects again and writes a newer value. One Redis server has run the old write by then. The proxy may still be repeating it, or may not have read it.
That order had been mended nine times, each for one case. A write was a *lone*, a *job* or part of a *will*, and a goroutine or a timer made each form known to others, whenever it next ran.
Independent testers (models) then found [four more cases](bugs/an-old-write-replaced-a-confirmed-one-in-the-proxy.md), and [two ways to drop writes](bugs/the-proxy-dropped-writes-that-it-had-read.md).

**The rule.** No input is handled until every connection that has hung up is in one queue. A command waits for the writes, within its reach, of all that are ahead of its own connection there.

- After each read, the reader asks one epoll instance, which reports only hang-ups, and in their order. Whoever asks also accepts waiting connections, since one of those may have hung up.
- A new entry reaches everywhere until its *survey* has found its hash slots. So nothing has to be published in time: whoever is early waits.
- Each entry has a ticket, and a command notes the last that counts. All waits are for lower tickets, so there is no circle, and later departures starve nobody.
- A reader that must wait has its input read ahead at once, since the end of the input may be stuck behind it.

It replaced the table of orphans, the list of wills, `ownWrites`, and the timer's part in the order. There is one function that waits, `awaitDeparted`.

## Options

| option | |
|---|---|
| Ask `POLLRDHUP` of each connection that has a write in the hash slot | It needs every write in a shared table, and misses those that are unread. Not built |
| A design review's sketch: epoll, and a wait until each hang-up has left its orphans or its will | It passed three of the six scripts, and kept all three forms. It also skipped a connection that had sent `AUTH` with its writes, and one that was not yet accepted. The review measured 28 µs for a `SET`, against 24 |
| Ask without a lock | A report that one reader has taken, and not yet acted on, is hidden from the next. Level-triggered reports avoid that, but each look rotates them, which loses the order. Readers share a question instead: one that began after a read covers that read |
| Wait only in the reader | That is simpler, but an unordered connection's healthy keys would wait behind a dead group's. So the reader waits only for writes that have no room yet, and the job waits for the rest |
| Give every waiter a new timeout | A live program's library would give up and resend. Programs that have hung up on a dead group would take a timeout each, in turn. So only a departed waiter gets more, counted from the last answer to those ahead |

A connection that has not logged in is not read ahead, and so could keep everybody waiting for its survey. If it has hung up and must wait, for a throttled login or with unread replies, it is closed.
Reading ahead only after a right password would have told a guesser which one is right.

**A wrong guess.** We first let only writes outwait a long load. A read before them then ran out of time, and failed the writes behind it.

## What the kernel cannot say

- The end of a pipeline that is larger than both sockets' buffers arrives only when the proxy has read the rest. That now takes as long as copying it, where it took as long as applying it.
- Suppose that a connection hangs up before it is accepted, and an older one hangs up too before the proxy next runs. The kernel keeps no order between those two, and the older goes first. Neither has been answered.

One Redis server has both windows. But a tester hit the first with the proxy and never with Redis, so the proxy now [drains such a socket before it asks](bugs/a-hang-up-was-hidden-behind-a-long-pipeline.md).

## Cost

These are the proxy's µs of CPU for one command of `redis-benchmark -d 256`, with three groups. The old and the new ran in turn, on two cores of a crowded machine.

| load | before | after |
|---|---|---|
| `SET`, from 1,000 connections | 28.4; 34.6; 33.6 | 38.5; 33.6; 30.7 |
| `GET`, from 1,000 connections | 28.3; 27.7; 28.2 | 31.4; 28.8; 27.0 |
| `SET`, in 50 pipelines of 200 | 55.1; 47.2; 45.1 | 52.7; 48.3; 38.5 |
| `SET`, each on a new connection | 176; 188; 164 | 163; 158; 164 |

The means differ by 2 µs for a lone `SET` and 1 µs for a `GET`, which is less than the runs differ. The lock around the question has not been timed on many idle cores.
While the queue is not empty, each command looks at every entry in it.

**Tests.** `proxy.TestProgramsThatHangUpInFailoversSeeOneRedis` is the model: on real sockets, with and without passwords and order, in front of a fleet that performs a failover's calls in any order. All eight seeds fail on the old code.
