# Storms: one budget for the voter, and the excess stays in the clients
<!-- topic: overload and abuse -->

The aim: at five times the peak for 30 s from 200 clients, keep 90% of the peak's goodput, leave under 1% of writes unknown, answer emergency calls with a p99 under 50 ms,
hold no election, and be back under 15 ms within 2 s.

## The problem
An outside trial of 939c3e24 offered one group on two cores ten times its load, with values of 4 KiB. One client got 16,800 answers a second, and 200 clients got 2,900.
Over half a million writes ended as unknown, and the leader had 585 MiB unread.

[Shedding](overload.md) was decided for each connection, and [the client's bound](client-queue.md) for each client. A storm that is spread over 200 of them sets off neither.
And the voter was told a deadline of 90 s, so it served calls that their callers had left long before.

## Options
Only the last was built.

1. **Refuse the whole excess at the voter.** A command must be received and decrypted before it can be refused. At five times the peak that is four refusals for each answer, on the thread that is the bottleneck.
2. **Have the voter announce a level below which clients drop calls,** as DAGOR does. It needs a controller of rates, and it fails the calls of a bulk job that would gladly have waited.
3. **Have the voter hand out credits,** as Breakwater does. It must then know each client's demand at each priority, which is a protocol of its own, and stock clients would have no part in it.
4. **A queue for each priority in the voter.** Replies keep a connection's order, so an emergency call would still wait behind its own connection's others. A connection for each priority would triple the fleet's connections.
5. **Refuse what has no room, and let the client treat a refusal as TCP does a lost packet.** Chosen. The only signal is an error that clients already knew.

## The design
- **One budget** (`frontend/overload.go`). The rule by which [users share the work in flight](accounts.md) is unchanged. Once the voter has been behind for five intervals, it steers that rule's budget so that a request takes two unqueued rounds and 10 ms.
- **Priorities are thresholds in that budget** (`terms.go`): six, eight and eleven eighths of it. There is no scheduler.
- **A window for each group and priority in the Go client** (`client/throttle.go`). A refusal takes one from it and an answer adds an eighth, so about one attempt in nine is refused, however much is offered. A priority that is refused more often than that closes to a probe every 150 ms.
  That makes the soft thresholds strict, across clients too.
- **A held call fails after a quarter of its own time,** and was never sent. Serving the newest first, or a fixed bound such as 100 ms, would give shorter waits. But either would fail the calls of a program that merely has many goroutines.
- **The caller's deadline** goes in `CLIENT TERMS`. It has no reply, which would cost the leader a second write and the client a second wake-up for nearly every call. It errs late, where `CLIENT DEADLINE` errs early, since no promise rests on it.
- **A connection that keeps its order is still never refused.** So a stock client that does not retry sees no new error.
- **The end of the store** is kept from the user who holds most of it (`holdings.go`). Counting bytes by user would have changed what is stored, and a quota is one more number to guess. A sample of 4,096 keys, taken only when the store is nearly full, needs neither.

This replaced each connection's flood and its two timers, the half share for creates, and the question whether a read had filled its buffer. Transactions, which were never shed, now are.

## What failed
| what we saw | cause | change |
|---|---|---|
| With the voters on one core of a crowded machine, nothing was shed, and 67 to 78% of writes were unknown | We had guessed that a storm always fills the budget. But a turn took 30 ms, of which reading got 3, so the queue stood in the sockets | Input that is left for lack of time counts too, and connections that take refusals get four times the time. No write was then unknown |
| There, the budget fell to its floor and calls failed at a load that had been carried before | Each stall cut it by up to a half, and it grew by an eighth | It goes by the best of three intervals |
| On a fake clock, a pause of 2 s at a fifth of capacity had 2,700 commands refused | The backlog looks like a storm while it drains | The voter gets half the pause, up to 1 s, to catch up. None was refused |
| There, one user's flood of emergency calls left another's new sessions 14 answers of 490 | The top threshold leaves no room under the lowest | A user with under a thirty-second of the budget ranks with the top |
