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
- **One budget** (`frontend/overload.go`). The rule by which [users share the work in flight](accounts.md) is unchanged. Once the voter [is falling behind](bugs/overload-outlasts-its-cause.md), it steers that rule's budget so that a request takes two unqueued rounds and 10 ms.
- **Priorities are thresholds in that budget** (`terms.go`): six, eight and eleven eighths of it. There is no scheduler.
- **A window for each group and priority in the Go client** (`client/throttle.go`). A refusal takes one from it and an answer adds an eighth, so about one attempt in nine is refused, however much is offered. A priority that is refused more often than that closes to a probe every 150 ms.
  That makes the soft thresholds strict, across clients too.
- **A held call fails after a quarter of its own time,** and was never sent. Serving the newest first, or a fixed bound such as 100 ms, would give shorter waits. But either would fail the calls of a program that merely has many goroutines.
- **The caller's deadline** goes in `CLIENT TERMS`. It has no reply, which would cost the leader a second write and the client a second wake-up for nearly every call. It is only approximate, which can cost a retry, since no promise rests on it.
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
| In the runs below, emergency calls took 442 to 623 ms in the storm's first second. On the fake clock, 183 of 485 were refused then | The budget fell faster than what was in flight, so even the top threshold had no room, and the clients' emergency windows closed | That threshold follows the budget down slowly, and none was refused. An overload begins after three intervals, where it took five |
| In the runs below, five times the carrier's rate caused 3,555 to 4,167 retries, at a p99 of 10 ms | We infer that consumers' pages, which are weighed as if full, lacked room. The fake clock reproduces that | Heavy commands count only if answers are slow too |
| With rounds of 25 ms, the budget swung: answers took 82 ms, and with a lower gain a quarter of the goodput went | A delay shows the budget of some time ago, so cuts went on after they were enough | Each request remembers the budget under which it was let in |

## Numbers
Voters of 939c3e24 and 9cfaedf7 alternately, on an otherwise idle virtual machine with 32 AMD EPYC cores. Both had the newer client, and so its windows. The two loads ran side by side on their own cores and one disk.
The witnesses were not kept to the voters' two cores. No answer was wrong. **These runs came before the last three changes above.**

    taskset -c 20-31 measure --secure overload --peak 2125 --clients 200 --deadline 1s --calm 5s
    taskset -c 0-19 measure --secure --cores 18 overload --peak 8000 --times 13 --calm 5s --plain --clients 200 --value-size 4096 --reads 30 --writes 70 --sessions 8000 --deadline 1s

The second offers five times the 20,000 to 21,600 at which the group had saturated in an earlier series. It returns to 8,000, which is about the most that holds 15 ms.

| | 939c3e24 | 9cfaedf7 |
|---|---|---|
| the carrier's rate, times five: write p99, ms, with no failure | 10.4, 9.6, 9.5 | 9.5, 9.8, 10.2 |
| offered 104,000: answers a second | 3,547; 6,112; 4,160 | 30,507; 27,103; 27,176 |
| writes unknown, % | 45.8, 55.5, 54.4 | 0.000 in each |
| emergency write p99, ms | 2,146; 1,581; 1,229 | **313, 256, 342** |
| the same in the first second; in the worst other | | 623, 442, 623; 82, 106, 82 |
| seconds of 30 in which it was under 50 | 0 | 24, 24, 24 |
| emergency calls that failed, of about 4,800 | 3,478; 4,242; 4,623 | 0, 0, 1 |
| elections | 1, 0, 0 | 0 |
| under 15 ms again after | not within 5 s | 2, 1, 1 s |
| the most memory of a voter, MiB | 397, 486, 543 | 152, 145, 152 |

So the emergency calls' p99 was missed, and the rest met. The last three changes were timed only together, on a very crowded machine, with the voters on one core and 24,000 a second for 6 s.
There the emergency write p99 went from 537, 1,106 and 614 ms to 144, 938 and 668. There were 0, 1 and 0 elections before, and 1, 2 and 2 after, whose causes we did not find out.
[Three later runs](runs/against-939c3e24.md#the-storm) had a machine to themselves, and one of them went badly.

Storms of 5 s, in turn on a machine of their own, before and after [the throttle was mended](bugs/overload-outlasts-its-cause.md). The later build has newer rounds too. No write was unknown, and there was no election.

| | 870371d0 | after |
|---|---|---|
| answers a second | 20,605; 27,981; 21,567 | 27,505; 26,422; 26,340 |
| emergency write p99 in the first second, ms | 852, 475, 786 | 459, 254, 623 |
| in the worst other | 164, 53, 33 | 45, 31, 33 |

[The final code's storms](runs/high-rates-c6019fc4.md#the-storm) still miss the emergency calls' p99, and the return to 15 ms.

## Left open
- The first second has two causes, which a trace of every 100 ms separated. The generator starts some 25,000 goroutines then, and in one run the leader got almost no input for half a second, while it answered in 3 to 18 ms. Emergency calls took 1,049 ms.
  With `--async` they took 229. The leader then needs about 100 ms to notice the storm, and connections wait up to 143 ms while its two shared cores decrypt and refuse what has gathered.
  Only a window that exists before the first refusal could prevent that. It was not built, since every batch and every catching up would then begin slowly.
- About every sixth second had an emergency p99 of 53 to 106 ms. We suspect checkpoints.
- A small budget costs throughput on a crowded machine. Offered 16,000, at 93% of its two cores, the group failed 0 to 1.4% of its calls, and up to 10% just after a storm.
- A client whose own process is out of processor time still gets unknown outcomes: 13% in one run.
- A stock client's emergency connection has the top priority for room, but none for the loop's time.
- A create whose aliases are reserved is shed like any other, which wastes the reservations.
- The store's reserve does not bind a user with no prefixes, and tags and remembered replies can use it up.
