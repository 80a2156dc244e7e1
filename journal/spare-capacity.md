# A catch-up takes only the room that there is
<!-- topic: failovers and restarts -->

**Chosen:** the leader watches its prompt followers' round trips. When they grow by a fifth it pauses the catch-up's gain, and halves that, down to an eighth, if the pause helps and resuming hurts again. Between rounds a snapshot goes in pieces of 32 KiB.

## The problem
A rebuild on a link that was two thirds full took the median write from 5 to 44 ms. [The budget](catch-up.md) knew the group's size and load, and nothing of the link. And a leader that began no round for 48 ms counted as idle and sent without limit, though the full link was the cause.

## Options
| option | outcome |
|---|---|
| a fixed gain of 4 MiB a second | 27 ms, and a large group would take minutes on any link |
| compare with the round trip before the catch-up | not built. A load that rises meanwhile would starve the catch-up for good |
| pause, and compare with that | the median still went from 9.2 to 17.7 ms, on crowded cores. One piece of 256 KiB is a queue by itself |
| **the same, with small pieces** | on crowded cores and links of 200 Mbit/s, 17.3 ms before and 16.8 meanwhile, where the old budget went from 5.2 to 14.2. The rebuild took 25 s in place of 10. That run was noisy. A quieter pair had 3.0 to 8.3 ms against 5.4 to 42.2, and a p99 of 28 against 183. |

What keeps pace with the writes is never paused, so a catch-up always ends. A leader with rounds in flight now waits 96 ms before it believes that they need the laggard. Waiting until it missed a quorum's heartbeats took 450 ms, and a scenario caught that.

**At first one helpful pause was enough for a cut, down to a thirty-second.** But after a bad window the next is usually better anyway. On crowded cores and loopback, a rebuild of 100,000 sessions went from 14 to 38 s, and took 27 once the harm had to return.
The floor was then raised too. The figures in the table predate both changes.

On an idle 32-core machine, one run of the final build had a median of 4.9 ms before and 5.9 meanwhile, on links of 215 Mbit/s. That meets the aim of a third, which the crowded cores missed. The p99 went from 9 to 49 ms.

Only one round trip to each follower is timed at once, so slow stretches give fewer samples, and the median is too kind. That may be why the clients' tail still rises.

Disks needed no change: a snapshot's writer already rests in proportion to the time that its steps take.

## What it costs
A rebuild on a full link takes longer. A leader with under twenty rounds a second is still taken to be idle between them, so its few clients can meet a full link.
