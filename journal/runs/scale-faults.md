# Faults on a tenth of the fleet

The aim was a write p99 under 15 ms in every ten seconds, while machines fail. **That was not reached here.** [scale-slack.md](scale-slack.md) goes on from this page.

Four sets of 21 two-core virtual machines (AMD EPYC, Linux 7.3) with two clients each ran side by side for 45 minutes, and may have shared hosts.
[The summaries](data/two-core-machines.jsonl) are in order of time. Builds before 0ed47cd were made before a rebase, so the commit named for them
has the same changes to this work, and a few more from elsewhere. Times are in milliseconds, and a *window* is the fleet's write p99 in its worst ten seconds.

## The machines drifted
The first calm runs had a p99 of 12.1, 11.9, 12.7 and 13.3. Half an hour later one build gave 13.3 and 13.4 on two sets, and four minutes after that about 16 between faults on the same two.
The median bare round trip rose from 1.25 to 1.55 meanwhile. **So a comparison of runs that are minutes apart shows little,** and most of those below are of that kind.

In turn with 47451f2, the p99 of the new code against the old was 13.1 against 11.6 and 12.5 at 407f375, and 20.9, 13.4, 13.3 against 17.0, 13.5, 11.3 at a8146f7.
At 0ed47cd, on the slowest machines of the day, it was 14.8, 16.8, 18.2, 15.4 against 16.1, 22.1, 15.7, 19.5, on 9% fewer cores; in the earlier pairs the cores were the same.
The median is 1 to 2 ms higher. The old figure comes through the old load driver, so how much of that is the client's is not known.

## Settings, in turn on the same machines
adfd91c lets all voters change a setting together every five seconds, which cancels the drift. e4fc039 removes it. Each cell is the p99 of 15 or 20 seconds.

| time between rounds | 21 machines | 18 machines | 15 machines |
|---|---|---|---|
| 3, fixed | 12.3 | | |
| 4, stretched when crowded (the default) | 12.8 | 16.4 | 25.6 |
| 4, fixed | 11.8 | | 34.8 |
| 5 | 12.3 | 14.8 | |
| 6 | 12.8 | 18.4 | 24.6 |
| 7 on 18 machines, 8 on 15 | | 17.4 | 16.4 |

From 5 on, the time was fixed on 21 and 15 machines; on 18, 5 and 6 could stretch. Each millisecond adds half of one to the median.
Hedging after 1.4 times the usual round trip, not 2, gave 11.3 against 11.8, 15.9 against 14.8, and 14.3 against 18.4. A third prompt follower gave 13.3 against 12.3.
Clients that sent every 2 ms gave 12.5 against 11.5. None was a clear gain, so the defaults stay. No setting held 15 ms on 15 machines.

## What was changed
- **Catch-up was too fast** (1ef57b5). When a zone returned, 70 voters each took a snapshot at up to 64 MiB a second, and three seconds had a p99 of 156, 188 and 102.
  The rate now follows the group's size and load, about 3 MiB a second here. The window went from 102 to 35, but later runs had 64, 139, 82 and 59.
  The first three seconds after the return are still the worst. In one run two surviving machines' syncs took 100 ms then, while no group had a voter to spare. The cause was not found.
- **Four failovers of 27 took 540 to 640 ms** (bd319a7, d867700). In one the terms showed a split vote, after which both candidates waited out the slow timer.
  For the others, the likely cause is that a partition does not reach every link at once. A leader that had lost its quorum or its clients stopped being busy, and told the followers that still heard it to wait 450 ms.
  The first fix covered only the quorum, and the next run again had two gaps of 640. Now a leader stays busy for 450 ms. In six later runs the longest gap was 121 to 374.
- **A slow follower could stay prompt** (a8146f7). With 20 ms of delay on a machine that led nothing, p99 jumped from 12 to 25 and stayed there for 13 s, until the delay ended.
  A round is overdue at twice the prompt followers' usual time, so once the slow one was among them no round was ever overdue. They are now compared at each heartbeat, and three later runs did not show it.
- **A starting voter took a whole core** (db5d487, 1851246), and delayed the other voters of its machine. On a machine that Linux reports to be short of processors, it now rests five times as long as it works, for 4 s in all.
  In turn on one fleet, the drain's window was 19.5 with rests, 27.6 without, and 22.5 with; on another, 16.4, 26.6 and 25.6. The last voter is ready after 4 to 10 s instead of 3.
  Resting in the scan of the logs too showed no gain (16.4, 27.6, 34.8, as the logs grew), and the next three runs had 45, 41 and 47 on slower machines. The evidence for this change is weak.
- **The drain's own copying** was much of its first window of 43. Files now travel ahead of the moment, as a network volume would need no copy. With the slower catch-up that gave 21.5.
- **Single groups stalled for 200 to 330 ms** while their leaders logged no slow round, which suggests TCP's least timeout. It is now 50 ms where the kernel allows (88d3d02).
  With 3% loss on one machine the worst second had been 180, and was 16 to 35 afterwards. Stalls of up to 508 were still seen in a calm run.

## Elections in calm runs
The first four calm runs had none. Later ones had up to five, and all but four of those in the logs were hand-overs: to the preferred voter after the bulk load, or from a leader that measured itself slow.

## Runs that failed or were spoiled
- Three machines were cut off in three different zones. One group had a voter on each, so 32,130 calls failed until they were back. That is by design, and later runs cut off machines of one zone.
- After one partition had ended, the links from those machines to one client stayed down. Leadership returned to them, so that client could not reach two groups: 36,512 calls failed, and 45,000 keys
  could not be read back. No answer was wrong. Such a client now [goes through a follower](../unreachable-leader.md).
- One machine's network was so poor that it was replaced. Some runs never began because loading took too long, and one freeze had only one of its two clients.
- The first run with 4 KiB values had a p99 of 24.7, and the first with aliases 20.2 for a create, 20.3 for a look-up, and 11.9 and 10.8 for their one-step forms. Both were better than the later runs.
