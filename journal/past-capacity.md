# What a store does past its capacity
<!-- topic: overload and abuse -->

## The problem
Offered 850,000 commands a second at full size, one machine [answered 614,000 to 684,000](runs/the-second-redesigns-beside-edbca18c.md#the-carrier), and did not recover. `peak` at 400,000 failed 2% of its calls with 24 cores idle.
And one overloaded group [failed creates in all](runs/the-carrier-on-separate-machines.md#the-bottlenecks-in-order).

A temporary build counted each stage in the leaders, the witnesses and the client, twice a second.

## Calls that begin too late
A program that has fallen behind makes each call just before its deadline. The group then works at full speed, and every answer is too late. Our generator is such a program once it is 5 s behind.

These are single runs of two groups on five crowded cores, offered 130,000 a second with a deadline of 1 s.

| | performed a second | answered in time | refused as late | goroutines started a second |
|---|--:|--:|--:|--:|
| before | 69,000 | 43,000 | 18,000 | 50,000 |
| the client's rule | 70,000 | 71,000 | 6 | 500 |

- **The client's rule** (`client/timeleft.go`). Once an answer has come too late, a busy connection fails any new call that has less time left than answers take. Without the first condition, a distant client with tight deadlines would lose calls that succeed today.
- **A call that is given up needs no goroutine.** With the growth of its stack, that cost more than a call that is served. This was not timed apart from the rule.
- **The generator hid the deadline.** Its contexts ended up to a tenth late, which is now a hundredth.
- **A generator that is itself out of processor time still got nothing,** at 250,000: making a value only to have it refused took all that it had. It now counts an operation as failed once a tenth of its time is left, and not none.
  That raises the goodput that it reports for any store that is 5 s behind, and is no gain of the store's. The table was made without it.

## Reservations
A create reserves three aliases, mostly in other groups, and an overloaded group refused those first. So with one group of eight overloaded, a third of the others' creates failed.

| option | why, or why not |
|---|---|
| voters rank every reservation as `existing` | In a storm of new sessions, three of four commands would then compete with the sessions that exist. |
| fail a create at once if its own group's queue is long, before it reserves | It was built, and saves wasted reservations. But the client promises to wait, and a reservation is cheap. |
| **the client claims `existing` for a reservation, unless the session's own group is refusing calls** | Only that group decides whether there is room for a new session. The claim is sent only to a group that has lately refused something (`client/begun.go`). |

One of two groups was offered five times what it could do, while other clients sent the standard load to the second, at 2,000 a second for 6 s.
With the old and the new client in turn, on five crowded cores, **390 and 405 of their creates failed, against 1 and 0.**

## How the rest was measured
Two fresh virtual machines with 32 cores ran the traced build, with switches for each change. **Each figure is one run** of 4 or 5 s, so small differences mean nothing. The carrier had eight groups, and 240,000 to 320,000 sessions.
*Performed* is what the leaders did in a second, and times are write p50/p99 in ms.

## A full machine needs larger rounds
A round began as soon as 256 operations waited, however busy the machine was. So eight groups made over 2,000 rounds a second, and the rule that lengthens the interval with the load never applied to them.
A full round now grows as that interval does, from 256 on a machine that is half busy to 1,024.

| offered | full round | rounds a second | times | servers, µs | cores stolen |
|--:|--:|--:|---|--:|--:|
| 650,000 | 256 | 2,329 | 13.5/29 | 24 | 0.1 |
| | up to 1,024 | 1,534 | 12.7/24 | 22 | 0.1 |
| 850,000 | 256 | 2,156 | 19.2/80 | 20 | 0.1 |
| | up to 1,024 | 1,184 | 17.5/47 | 19 | 0.1 |
| 850,000, in a worse minute | 256; up to 512; 1,024; 2,048 | | 1,237/2,474; 264/954; 2,359/3,310; 158/631 | | 4.6; 1.2; 6.4; 1.4 |
| 1,100,000 | 256; up to 1,024 | 1,318; 872 | 881,000 and 894,000 performed | | 1.4; 0.9 |

**We guessed wrongly that an overload adds much work.** Offered 1,100,000, the leaders performed 877,000 a second before any change, and 930,000 if they could never be overloaded. Refusals were 2% of attempts. Past capacity the rounds grow by themselves, so the gain is just below it.

## Creates that fail while a backlog is worked off
A group that is a second behind looks overloaded, and serves no create until it has caught up. The client failed those after a quarter of their time, and now waits for half.
Offered 1,100,000 for 5 s, 52,268 calls failed at first, 9,143 with every other change here, and 2,065 with this one too. The price is that a lasting overload takes twice as long to fail a call, and holds twice as many.

## One group's limit
`peak` had two limits, and lifting either alone did nothing. That is why [a larger budget had seemed useless](a-leaders-own-time.md#what-did-not-help).

1. **An overloaded leader aimed at 11 ms,** since the quickest request that it had ever seen took under half a millisecond. But a write waits for two syncs and the two before them, which took 10 to 13 ms with any budget. So it cut the budget to 50 MiB for nothing, and performed as few as 245,000 a second with its loop half idle. The goal now allows for the syncs.
2. **One user could have 5,400 commands in flight,** which is 400,000 a second only at 13 ms. The budget now follows the leader's speed, up to twice (`frontend/speed.go`).

| offered 400,000 | performed | write p50 | failed |
|---|--:|--:|--:|
| the larger budget alone | 332,000 | 1,229 | 41,260 |
| the goal alone | 332,000 | 1,016 | 35,740 |
| both | 416,000 | 81 | 15,449 |
| both, and eight rounds at once in place of four, for 2 µs more; not kept | 423,000 | 36 | 6,107 |
| both, offered 500,000 | 451,000 | 660 | 36,646 |
| both, offered 350,000, with syncs of 2.0 ms in place of 1.7 | 359,000 | 340 | 27,129 |

These were before the longer wait for creates. **The target is not met.** With more in flight the rounds only take longer: 7.4 ms to the commit and 6.4 to the receipt, with the loop 55% busy.
Five copies of 400,000 commands of noise are about 650 MB a second, which is near all that this disk takes.

## What still misses its target
- **`crowd`** had 12.8/19. A call waits 1 ms for the generator's tick and up to 2 for its packet. It then spends 1.4 before its round, 3.1 until the commit, 3.9 until the receipt, and 2.3 in sockets and porters.
  Long tails at any rate gave 12.8/24, and with twelve rounds of 128 as well, 11.8/21 for a quarter more CPU. With syncs of 1 ms, two steps that each wait for two leave no room under 8.
- **`bursty`** had a p99 of 47 and 61, with no failure. In a burst a sync takes 3.7 ms in place of 1.6, and the receipt comes 7 ms after the commit in place of 0.8.
  With tails of at most 8 KiB the p99 was **26**, and the median 10.2 in place of 9.0. So witnesses that write each entry again, on the same disk, are much of it. A budget for all tails, over a tenth of a second, is the next thing to try.
- **The storm's emergency calls** had 123 and 254 ms in the first second, with the changes here and without. The leader notices the storm after about 75 ms, and then takes 100 to refuse the 18,000 commands that have gathered.
  In the later seconds they had 45 to 59, against 45 to 70. The new goal cuts the budget less where syncs are slow, which may cost them some milliseconds.
  Connections of their own, with room reserved at all times, gave 229 and then 70 to 78. So that guess was wrong too, at least on two shared cores.

## Slow networks are not covered
On 21 separate virtual servers, before the changes to the voters here, a group failed calls as soon as an answer took about 28 ms in its leader, with its loop half idle.
A trial with a budget of 192 MiB and an `allowedQueue` of 80 ms served 106,000 a second at 56 ms, and a zone's loss failed 19,584 calls in place of 943,169. Those are single runs on noisy hosts.

It is the same fault as `peak`'s, but the rules above do not reach it. The goal allows for syncs and not for round trips, and the budget grows only above about 200,000 commands a second.
The trial's constants were not taken, since every admitted call of a storm, an emergency too, could then wait 80 ms. The next step is to count the followers' and the witness's round trips in both the goal and the budget.
That was not built, since it could not be timed on such a network, and a round trip measured under load includes the very queue that the goal is meant to bound.
