# Faults at full size, on separate machines

## The question
At the highest rate that they carry calmly, do eight groups with nine million sessions lose a zone, and have a drain with racing copies, with no failed call? Does every saved write survive power cuts at that load, amid checkpoints, with the entries and the checkpoints of level 8?

One machine cannot say. The whole carrier fills its 32 cores and its one disk, and it can lose neither a zone nor the power of some hosts alone.

A tester (a model) ran `6ff1c2a0`, unchanged, at level 8, on 290 borrowed cores for 43 minutes: 207 core-hours.

## The answer
- **No saved write was lost, and no answer was stale or wrong,** through six whole power cuts, four of a zone, three of a host, three cut-off zones, a drain and two pauses. Every group came back unaided. No voter logged an error.
- **The aim of no failed call was missed.** 425,000 a second failed none (30 s only). 600,000 was nearly calm, and is the rate of the faults. 850,000 failed 0.05%.
  The drain failed 392 calls. A zone's loss failed 11 to 497,000. Its return failed none, four times of four.
- **One new bug, F1:** if a zone stops before the rest, groups are down for up to 78 s after the power returns, against 25.
- Write p99 was about 100 ms or more even when calm. This network cannot judge the aim of 15 ms, and the floor was not run.

## Layout and method
| nodes | cores | what |
|---|--:|---|
| 0-20 | 6 | 40 data voters of eight groups, at most two to a host, seven hosts to a zone |
| 21-26 | 8 | four witnesses of six slots, two hosts to a zone |
| 27-40 | 8 | 200 clients of `muster bench`: the standard load, JSON, TLS, nine million sessions |
| 41 | 4 | the recorder |

That is 27 servers of 174 cores, where earlier runs had 21 of 168. Three voters would not safely fit a host's data disk: two took up to 5.4 GiB. All nodes are virtual, with a network that is a tunnel in user space (2 ms idle, 8 to 18 at a leader).

The steps are `tools/scale/carrier.sh`'s. Zones were cut off silently. A power cut killed running voters, with no signal before, and dropped what they had not synced. It took up to 1.5 s over all hosts.
A script on each host noted each second's stolen cores and open checkpoints. It also appended to an unsynced file, which lost its tail in the cuts, so they did drop data.

**The recorder** ran throughout, with three Go clients on one clock, at about 5,000 calls a second. Its 1,000 registers are swapped by `IFVERSION` for a value that names its predecessor, so every saved write must lie on one chain, even if overwritten.
Other keys are created once with an alias. It checks every byte, real-time order, one version for each write, and that no refused write shows. It read all its keys back after each run with faults. On a local fleet it caught five of five falsified records.

| checker | judged | wrong |
|---|---|--:|
| the recorder | 2,592,320 saved writes, 7,627,793 reads; 779,420 keys in the last read-back, none unread | 0 |
| `muster bench` | 993 million answers; all nine million keys read back after each run (13/14 of them in run 4); no expiry event missing in the five whole runs | 0 |
| `scale freeze` | 5,000 writes in flight, by Porcupine | 0 |

Only the verdicts of the recorder were fetched, not its record.

## Every run
Each row ran once, in this order. Times of writes are in ms, and a failed call counts as 5 s. *Gap* is the longest with no write answered in a group. *Stolen* is cores, from data hosts + witnesses' + clients'. A starred figure is that of the whole run, or of a longer stretch.

| run | what | rate | for | failed | gap | p50/p99 | stolen |
|---|---|--:|--:|--:|--:|---|---|
| 1 calm | calm | 425k | 30 s | **0** | 0.17 s | 35/102 | 2.7 + 1.4 + 16 |
| | calm | 600k | 40 s | 75 | 0.51 | 41/156 | 4.3 + 1.8 + 15 |
| | calm | 850k | 80 s | 36,294 | 0.35 | 49/754 | 3.2 + 2.2 + 13 |
| 2 zone | zone a cut off | 600k | 20 s | 4,066 | 0.53 | 49/1,180 | 3.3 + 1.4 + 8* |
| | it returns | | 50 s | **0** | 0.24 | 45/172 | 4.1 + 3.1 + 8* |
| | zone b cut off | | 80 s | **496,831** | 0.52 | 57/5,243 | 8.5 + 2.0 in the first 20 s, then 4.5 + 2.3 |
| | it returns | | 70 s | **0** | 0.25 | 45/213 | 4.1 + 3.1 + 8* |
| | calm | | 10 s | 121 | 0.44 | 44/930 | 2.7 + 3.6 + 12 |
| | a leader's host is paused | | 40 s | 142 | 0.39 | 45/623 | 2.8 + 4.2 + 8* |
| | it wakes | | 30 s | **0** | 0.09 | 41/139 | as above |
| 3 power | a leader's host loses power, and stays dark (by mistake) | 600k | 70 s | **0** | 0.83 | 41/213 | 3.8 + 2.8 + 9* |
| | so does zone c, and group 5 has lost three | | 110 s | 8.3 million | 260, to its return | about 55/5,079 | |
| | so do all, amid 5 checkpoints; started after 111 s | | 210 s | 84 million | **25 to 74 s from the start** | | 7.8 + 1.9 + 12 |
| 4 power2 | a leader's host loses power for 10 s; ready 26 s later | 558k | 45 s | 753 | 0.33 | 41/295 | 4.3 + 2.2 + 7* |
| | zone b likewise; ready in 16 to 39 s | | 60 s | 1,230, all in its first 3 s | 0.44 | 39/147 | as above |
| | calm | | 50 s | **0** | 0.22 | 37/102 | as above |
| | all lose power for 5 s, amid 6 checkpoints | | 100 s | 12.6 million | 31; **17 to 25 s from the start** | | |
| | zone c loses power, amid 2 checkpoints | | 40 s | 503, in 2 s | 0.33 | 45/221 | 4.1 + 1.0 + 7* |
| | then all, amid 4 | | 110 s | 20.4 million | 81; **23 to 78 s from the start** | | 5.3 + 2.4 + 7* |
| 5 drain | 10 of 64 voters drained, 3 of them only racing a copy | 600k | 60 s | **392** | 0.35 | 43/205 | 5.3 + 4.1 + 7* |
| | calm | | 70 s | 15 | 0.23 | about 37/112 to 315 | 3.1 + 2.7 + 7* |
| | a leader frozen for 40 s, and its slot given to a copy | | 50 s | **0** | 0.24 | 41/123 | 2.3 + 1.7 + 7* |
| | calm | | 40 s | 2 | 0.32 | about 41/150 | as above |
| | zone b cut off | | 30 s | **11** | 0.33 | 55/197 | 2.7 + 2.8 + 7* |
| | it returns | | 40 s | **0** | 0.15 | 45/156 | as above |
| 6 power3 | a follower's host loses power amid its checkpoint; ready 39 s after its start | 600k | 52 s | **0** | 0.22 | 47/139 | 3.6 + 3.8 + 8 |
| | zone c loses power, amid a checkpoint | | 40 s | **104,175** | 0.35 | 49/2,359 | 2.4 + 1.9 + 5 |
| | then all, three times in 77 s: amid 5 checkpoints, and twice amid roll calls | | 177 s | 57 million | 150; **18 to 72 s from the last start** | | 4.6 + 2.0 + 4 |
| | calm | | 60 s | 36,002 | 0.26 | about 41/125 to 2,228 | 4.3 + 2.4 + 6* |

Drained data voters were ready after 16 to 39 s, and each kept its log. All three racing copies were refused. The frozen leader's copy was ready after 32 s, and the leader was refused when it woke.

## Causes

### F1. After a power cut, roll calls undo each other if one zone is behind
**Trigger.** One zone stops 40 s or more before the rest, as when its batteries give out first. All hosts then start together. It showed in three runs of three.
With all stopping at once (run 4's first cut), each group called the roll once, and served 17 to 25 s after the start. With the trigger, groups called it up to four times. In run 4, five of eight did so more than once.
Nothing is lost. It breaks no safety promise, but delays promise 11's return of service. To repeat it, cut one zone's power under load, that of all servers 40 s later, and then start them all.

1. **The first three to finish reading are chosen, however far behind.** `WaitedForAll` (`tuning/timers/outage.go`) is 1.5 s, while large voters finish 10 to 20 s apart. A process that is still reading looks absent. `doubtQuorum` (`protocol/evidence/witnessed.go`) counts a lagging disk as current.
   The era then needs the laggard's vote, and so a snapshot: 9 to 11 s to send, and 11 to 14 to store.
2. **Giving up costs a whole reading.** When a fourth slot appears, the laggard logs "giving up a long founding". `becomeClaimant` (`protocol/voter/transitions.go`) calls `ForgetReading`, so it is absent for 8 to 15 s more. So is any sound voter that the next roll call leaves out and fences.
   The next three can again include a laggard. Run 4's group 5 ended with *both* laggards and one sound voter, while two sound voters sat fenced.
3. **A founding is dropped just before it would finish.** A voter that is storing its snapshot answers surveys with "busy". But `answerSurveys` (`protocol/voter/promise.go:51`) first tests `Writes.Hangs`, which is true after about 10 s, and then says nothing. The others take it for absent, and call the roll again.
   Six times, a new roll call came 11 to 13 s after such a write began. No log line names `Hangs`, so this link is inferred from the code and those times. One of the six writes was a `Keep`, which took 20 s.
4. **A second `Keep` is slow.** The first mostly takes 0.1 s, and later ones 2 to 20. By reading, `link` (`store/storage/keep.go`) reads back every file that is no longer cold, and the voter cannot vote meanwhile.

**To try:** let a voter that is reading say so, and wait for it if the roll call would need a snapshot. Test `installing()` before `Hangs()`, or judge a snapshot's write by its progress. Keep the scan's cache when a claimant starts over.

### F2. A zone's loss fails calls by overload, and not by its elections
New leaders came in 0.1 to 0.25 s (a witness once took 0.5). Over 99% of the failures in the cut-off zones were `overloaded`. With a zone gone, most groups have three voters, and each round waits for the slowest of them.

- **Run 2, zone b.** Groups 1, 3 and 6 had 95% of the run's failures. They all needed host 2 or host 20, whose hosts stole about 3 of 6 cores for 6 to 14 s, from 10 s after the cut. Writes took 60 to 105 ms in their leaders, against 25.
  Also, the election ignores load: groups 3 and 6 both led from host 15, and 1 and 7 from host 17. Their failures began before that theft. The same cut in run 5, on quiet hosts, failed 11 calls.
- **Run 6, zone c.** Little was stolen. Group 6 had just failed over, and both its followers were writing checkpoints, one on a host that stole 1 to 2 cores. Group 7's leader was writing one, and stayed 20 s before it handed over.
  This is a correlation. Putting checkpoints off while a group has no voter to spare is worth a trial.
- Leaders that fail calls still had about two idle cores, and a loop that was 60 to 75% busy. In an overload, `unqueued.goal` (`serve/frontend/unqueued.go`) cuts the budget until answers take twice the unqueued time plus 10 ms. So a backlog is shed, as the known issue on sudden bursts says. The budget itself was not traced.

### The other failed calls
| where | what the logs show |
|---|---|
| run 1, 75 at 600k | Group 4's leader was handing over, while two of its hosts stole 1.3 and 1.8 cores |
| run 1, 850k | 77% were group 4's, which changed leader twice in 7 s. Most others came while three witnesses' hosts stole about 2 cores each |
| run 2, 121 | All were on one client machine, whose host stole 5 of 8 cores |
| run 2, the pause | 141 of the 142 came 22 to 27 s after the failover, while a client's host stole 4.7 |
| run 4, a host's 753 | They began 4 s after the failover, while group 4's leader's host stole 2.1 |
| run 4, zones' 1,230 and 503 | They came in the 3 s after the cut, so presumably from the failover's backlog |
| run 5, the drain's 392 | They came 31 to 37 s in, nearly all in group 0. It had a voter joining and two on hosts that stole 2 to 3 cores. None failed at the drain itself |
| run 5, 15 and 2 | Not traced |
| run 6, the last 36,002 | The recorder saw them in group 6, whose hosts and witnesses' stole 1 to 2.5 cores |
| run 4, the last 90,706 | **Not explained.** Group 2 refused calls for about 20 s, from when it handed over to a voter that had been seated for 6 s until that one left. It had 2 idle cores, under 1 was stolen, and writes took 23 ms there. The read-back overlapped only the last 5 s |

## Mistakes, and what is missing
- In run 3 the start script named the program wrongly, so nothing restarted until that was mended. That is why a group lost three voters, and it is how F1 first showed.
- In run 4 one client machine was not ready in time, so the rate was 558,000, and expiry events could not be checked.
- After the drain, eight voters (seven data voters) were on the root disk, which keeps unsynced data. So run 6's cuts were weaker for them. Runs 3 and 4 had all 64 on disks that drop it.
- The recorder runs on top of the stated rate, and adds 780,000 sessions. No fault ran at 425,000 or 850,000. Voters ran under `tools/scale`, not `muster up`, so no heir took over.
- F1 was not repeated on one machine, and no fix was tried.
