# Resizing: everything around a move

[moves.md](moves.md) is about one move, inside its two groups. This is about the rest: the map, the folder, the command and the clients.

## The map

**Only what has moved travels.** Every voter's map begins at epoch 0, so a route lists only the hash slots of later epochs. A group that gives hash slots away has no
news at all: in growing from 400 groups to 410, ten routes change and not 410. An idle fleet still sends one digest a voter every five seconds.

**Claims need the operator's signature.** The first version believed any group's signed route, as planned, and the highest epoch won. Writing that down in SECURITY.md showed
what it meant: the key of one voter of one group could claim all 16,384 hash slots, and draw every client and its password to itself, even in a fleet that had never been resized.

| to prove a claim | why not |
|---|---|
| the route carries the signed orders | a new group has had forty, and a datagram holds about ten signatures |
| the last owner's route confirms it | retired groups publish nothing, so a fleet that restarts could not rebuild its map |
| voters read the map from a file | every move would wait for a file to reach every host, and on Kubernetes the record is not where the ConfigMap is made |
| **a deed**: with each order, the operator signs all that the target will have | chosen. It is 64 bytes, is replicated with the install, and is never withdrawn, since epochs outrank it |

Its price is that a new operator's key voids the deeds, so `muster move --renew` existed to issue them again. [Any `move` now does that](record.md).

**Voters follow their files** when they are awake anyway, for the digest or for a status request: two `stat` calls, and no timer. The command asks every voter for its status, so nothing waits for a poll.

**Retired groups keep their rows** in `fleet.toml`. A voter that restarts begins at epoch 0, and needs a route for each of the first owners for the moment until repair corrects it.
Numbers are reused, so that a fleet of N always has groups 0 to N-1.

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

**Why 400 did not become 410.** Each move changed a route, and each change was a rumour that woke the whole fleet. With 100 groups growing to 110 on a crowded machine, the resize took 18 s, 119 core-seconds and
213,000 datagrams: four for each voter and move. That cost grows with the square of the fleet. News that is only of hash slots is now passed on at most once in as many milliseconds as there are voters.
On the fake clock, with 2,000 voters, 400 moves in four seconds then cost 102,000 datagrams and not 446,000, and the last voter knows 6.2 s afterwards and not 0.8 s
(`TestAStreamOfMovesIsGatheredIntoFewRumours`). The same 100 groups became 110 in 5.9 s, with 49 core-seconds and 40,000 datagrams (one run, on a machine whose other load varied).
Sources redirect meanwhile, but listings may wait that long.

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
