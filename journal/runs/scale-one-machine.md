# 2,000 voters on one machine

The aim: `muster up --groups 400` serves within 60 s, `status` answers within 3 s, and the idle fleet takes under 4 cores. All runs were on a
32-vCPU Xeon 2.3 GHz virtual machine (ext4, virtio), shared with other work that varied from run to run, so times compare only roughly. The CPU that
each voter had used by the time the fleet served, and the counts of log lines, are the steadier figures. The last figures are in [scale-first-release.md](scale-first-release.md).

| build | serves after | CPU a voter | elections for 400 groups |
|---|---|---|---|
| 083e9f3 | stopped at 32 s, about to run out of pids | | |
| e0c66c9 | never: stopped after six minutes | | 2,841 |
| aa94406 | 41.4, 57.5 s | 262, 274 ms | 644, 557 |
| d446bba | 60.8 s | 295 ms | 570 |
| c8235df | 21.4 s | 88 ms | 400 |
| b023366 to a7606ec | 12.3, 20.4, 21.8 s | 57 to 64 ms | 400 |

## Threads
`os/exec` holds a thread for each child that it waits for, so the supervisor forks and reaps on one goroutine instead. I had not thought of the
children's own threads. With Go's default of 32 processors a voter had 17, and `pid_max` is 32,768. Calling `runtime.GOMAXPROCS(4)` early in
`serve` left 13.8, since Go never ends a thread; the same value in the environment left 9.5. So `up` sets it.

## The collapse
With threads mended, `up` forked as fast as it could. 346 groups served after 52 s, and then the count never rose again. The load average passed
3,000, over 1,100 threads waited for the disk, and a sync took 3 to 15 s while the disk moved only about 10 MB/s. My reading, not proved, is that
ext4's journal was waiting for tasks that could get no CPU. Whatever began it, four things of ours kept it going:

1. **A voter without a leader cost ten times an idle one**: 14 against 1.5 ms a second, measured on 100 unformed voters. 2,000 of them is 28 cores. A claimant
   reread its directory and wrote to four peers every 100 ms, for ever. It now slows to once a second while no leader answers.
2. **Leaders stepped aside for a slow disk that their successors shared**: 7,499 hand-overs, each one five more syncs. Now a leader steps aside only if
   the others have committed without it, four times faster.
3. **Every survey probed peers that were about to answer**, a TLS handshake each. Probes took 9% of the machine's samples on the dialling side alone. A survey now
   probes at once only where another process has answered for the slot, and otherwise waits half its time.
4. **Roll calls timed out before a sync could finish**, and each failure cost more syncs. Those waits now grow with the time that a sync takes (`voter/flow/estimate.go`).

`up` also stopped causing the crowd: while more than two threads a core are runnable, starts get a quarter of the cores. A window of groups that are
starting was the alternative, and was not built, because it would not cover restarts or `up --host`. These changes went in together, so I cannot say what each was worth.

Killing all the voters showed one more. They were restarted in the order in which they were reaped, so a group's five came back seconds apart and latched
in between: 766 log lines of `recovery required` for 500 voters. They now come back in the order of their groups: 173 for 2,000 at first, and none in the last run.

## The wrong guess, and the real cost
That gave 41 to 58 s, and I took the pacing to be the limit. Halving its gap made nothing better (60.8 s). The clue was that a voter had used 270 ms
of CPU by the time 400 groups served, against 90 ms with 20 or 100 groups, and that up to 3,000 threads became runnable in the same instant.

On a busy machine a third or more of the groups first elected someone other than their preferred leader, who then handed over. Both changes are departures from
`fleet.toml`, so both go to all 2,000 voters as routing rumours, and the trickle never let the rumours stop. The cure is to have no news: after a roll call the other
four wait for the preferred voter. Elections for 100 groups, in four starts each:

| the others wait | elections |
|---|---|
| no longer than usual | 105, 104, 117, 109 |
| for the slack, 15 times the last sync | 100 every time |
| for that and an election timeout | 100 every time |

The slack alone was chosen, since it is almost nothing on a fast disk. With 400 groups it took the start from 295 to 88 ms of CPU a voter, and the most threads
runnable or blocked at once from 3,282 to 122.

What remains: a steady trickle of real changes, such as a slow rolling restart, keeps every voter gossiping. That cost is bounded by the 150 ms between a voter's
rumours and does not grow with the number of changes, but it is several times the idle cost.

## Status
Every question goes out as soon as its address is known, under one deadline of 2 s, so frozen voters cost that once however many they are. A pool of workers
would have paid it for each poolful. Of the 0.6 s for 2,000 healthy voters I have not looked for savings.
