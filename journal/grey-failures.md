# A leader that loses packets, lacks CPU or cannot reach its witnesses
<!-- topic: failovers and restarts -->

**Chosen:** the [comparison of voters](slow-leaders.md) counts the pings that were held up, beside their median. A leader loses it if its own links have three times as many as all the others.
A leader that has had no receipt for 140 ms asks its followers to try, and yields to one that gets two.

## The problem

A leader whose host lost 5% of its packets led on, at a write p99 of about 50 ms. There were two causes. A round does not wait for a follower whose packet is lost, so rounds were seldom late, and no comparison began.
And a few late pings hardly move a mean. A client has no second follower to turn to, so it pays for every loss.

## The options

"Equal loss" is the simulator with 1, 2 or 5% lost on every link, where leadership must stay.

| | a lossy leader | equal loss |
|---|---|---|
| a held-up ping counts as 100 ms in the mean | yields | moves by chance: two late pings were a margin |
| count hold-ups over 5 ms, against the other voter's two best links | yields | moves, since the best of four voters is often lucky |
| the same, only if three voters have almost none | **never yields on real processes** | stays |
| **count them at 5, 10 and 20 ms, against all six other links** | yields | stays |

The third passed 40 seeds, and failed three real runs of three. In two it did not even leave a leader with a fifth of its CPU, which the old rule does. The raw pings of a crowded machine showed why.
These are the hold-ups in each of six seconds:

| longer than | on the lossy leader's four links | on the other six |
|---|---|---|
| 5 ms | 52, 62, 58, 87, 50, 73 | 22, 40, 38, 39, 40, 35 |
| 10 ms | 19, 30, 22, 53, 22, 39 | 2, 1, 1, 2, 3, 3 |
| 20 ms | 8, 24, 9, 39, 7, 15 | none |

So no one threshold suits every machine. They also showed that the simulator's first model of loss was wrong. It delayed each lost packet by up to 54 ms, so that busy links suffered most.
TCP mends a loss as soon as the next packet shows it, so busy links suffer least. With that model the pings, which had all left together, mended each other's losses, and a lossy leader showed only about eight.
They are now staggered, and twice as frequent. A measurement with only a few hold-ups against the leader goes on for half a second more; without that, one seed in forty missed 5 s.

**Comparisons then fed an overload.** They began in a third of all seconds on a crowded machine, and followers took half as much CPU again. Forty saturated groups changed leaders 8 and 26 times in 8 s.
So each comparison now doubles the wait for the next, unless lateness has doubled too, and only an answer that is 15 ms late counts as held up. More hold-ups are needed where the others have many short ones, and four times as many for each voter that has lately yielded.
Before that, a lossy leader took 6.5, 7.7, 8.6, 3.4 and 3.6 s to yield, most likely since a needless comparison had just ended.

One receipt of a follower was not enough either, since a witness that returns may answer a follower first. Nor were two, until the leader also repeated its own note after the first.

## The result

Three groups on six network namespaces, at 2,400 calls a second through the Go client, with `nft` dropping packets, and `SIGSTOP` for 80 ms in each 100. Each fleet had three cores of a machine whose load average was about 200.
These are the seconds until another voter led. No history had a violation.

| | 939c3e24 | now |
|---|---|---|
| the leader's host loses 5% | over 9, over 9, 2.6 | 3.6, 3.3 |
| it has a fifth of its CPU | 3.0, 3.9, 2.0 | 3.0, 2.6 |
| it cannot reach its witnesses, or the holders of its marks | 6.8, 6.9, 6.9, and 2,700 to 5,600 calls failed | 0.39, 0.44, and none failed |
| 5% lost among all voters, for 15 s | 3.7, stays, stays | stays |

The old build already left a leader that lacks CPU. The p99 of 76 ms that had been reported for it included the seconds before that.

## What remains

- Two lossy voters [no longer hide each other](bugs/two-lossy-voters-hid-each-other.md), but the lead may pass from one to the other.
- A leader that uses a third of a core stays, even if its host loses packets. The kernel's count of retransmissions might tell that from its own work. That was not built: an overloaded machine drops packets too, and the last rule that blamed a busy leader [moved the lead for nothing](bugs/leadership-moves-for-nothing.md).
