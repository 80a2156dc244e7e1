# `muster resize` keeps no plan
<!-- topic: moves and backups -->

[moves.md](moves.md) is about one move, inside its two groups. This is about the command that orders many, and what clients make of that. [The routing map](deeds.md) has an entry of its own, which also says why 400 groups did not become 410 below.

## The command

It keeps no plan. The folder has only the finished map, the unfinished orders and the goal, and each run plans afresh from those. So resuming is not a special case, and nor is changing one's mind.

- **Orders are small**, since their hash slots are frozen until everything has arrived. We began with 1 MiB and a pause as long as the move. Growing two groups to three under their standard load, on a crowded
  machine, single seconds then had a write p99 of 17 to 28 ms, against about 12 before. Halving the orders was not enough: [resize-pace.md](resize-pace.md) has what was.
- **It edits `fleet.toml` line by line.** At first it wrote the file afresh from the template, which lost the operator's comments. Our TOML library cannot write back what it has parsed.
  So the edit is decoded and compared with what was meant, and if they differ the template is used after all, with the old text kept beside it.
- **It does not give up at a latch.** At first it did after two seconds, to free the lock for `recover`. But a latch also clears when pods return. Letting `recover` ignore the lock is not safe: a move could be recorded as
  finished after `recover` had read the folder, and the target be founded without it. So a command that waits for the lock says so through a second one, and the resize gives way only then.
- **A group that returns is recovered without a confirmation**, whatever mixture of disks it has. It owns nothing, and that has just been checked against every group's map.

## The Go client

A connection carries all of a group's calls, and `MOVED` used to mean that its leader had changed. Now it may mean that one hash slot has left. Fetching the whole map after each such reply
would cost every client hundreds of fetches in a large resize, so an unordered connection is given the group's number as a fourth word, and corrects one entry.
A client that was idle while its group was retired gets no redirect at all. It asks others who leads that group, as after a crash, and the answer carries the group's anchor, which shows that the map is old.

## The first figures

[resize-pace.md](resize-pace.md) has the later ones, and the causes of these misses.
On one 32-core AMD EPYC virtual machine that ran nothing else, at db16aa5, three runs of each. Two of the three aims were missed or not shown.

| | runs | aim |
|---|---|---|
| the idle map's upkeep, 400 groups and then 410 (`go test -bench Idle ./internal/serve/routes`) | 0.37 and 0.39 cores; 0.32 and 0.34; 0.32 and 0.32 | at most half as much again: **met** |
| 400 idle groups become 410 (`tools/measure/resize.sh ./muster DIR 400 410 5`) | stopped after two minutes, start included, with the resize unfinished each time | **missed** |
| 40 groups become 50, and 40 again, under 85,000 calls a second (`resize.sh ./muster DIR 40 50 32 --keep`) | 22 to 24 s, and 11 to 12 s, for 210 MiB each way. No call failed, and no answer was wrong | under two minutes: met |
| write p99 in the worst 10 s of that, and the longest call | 508, 885 and 688 ms; 680 to 1,081 ms | 15 ms and 100 ms: **missed** |

The load ended before the shrinking did, so those latencies are mostly of growing. The median write took 30 to 42 ms, with 250 voters on one disk, and no group's longest gap was over 91 ms.
So we suspect the machine and the generator's 4,096 callers more than the moves, but we made no run without a resize, and do not know. [scale.md](runs/scale-plain-load.md) is for runs on several machines.

## What went wrong

- The drill passed with a bug that would have left hash slots frozen for ever: `recover` passed on unfinished orders without their signatures. Its scene recovered a source that still had its freeze. A test now wipes all five disks.
- `muster bench` and the drills put all of a group's keys under one hash tag. A resize would have moved either all of a group's load or none, so both have `--spread`.
- The test of redis-py first failed on a traceback. The library logs each `MOVED` that it follows, and the test had mixed that with the replies.
- The page was first seen in a browser long after it was written. Its arrows had no legend, and since a move lasts 40 ms, a resize that went well showed no progress at all. It now counts the hash slots that are left.
- The first mutants all broke the two groups' part. Of 18 for the rest (`tools/mutants/resize.go`), two survived at first: one made the test panic, which counts for nothing, and the other showed that its test was too easy.

## Not done

- Balance counts hash slots, not bytes or requests. The check for room assumes that hash slots are of equal size.
- A stock client that is idle for all of `--linger` finds a retired group's address closed.
- In the Go client, calls for a stuck move can fill their group's share, and then its other calls are refused as overloaded.
