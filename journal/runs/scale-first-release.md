# Scale at the first release

These runs used a private load driver and mostly eight-core machines. [scale-plain-load.md](scale-plain-load.md) has the current figures.

The target is 400 groups: 2,000 voters, 9 million 1 KiB sessions, and 250,000 writes and 600,000 reads a second with write
p99 under 15 ms. The whole fleet has carried that load, and twice that, with no failure and no wrong answer.
**It did not hold 15 ms: its best p99 was 35 ms,** on rented virtual machines whose bare network round trip had a p99 of 12 to 36 ms.
A tenth of the fleet, on five of them, held it in two runs of three at bc9597b, and [in none of seven at 55ee404](#again-at-55ee404) on five others.

Each figure is from the commit named with it. Only those of 55ee404 include reply segments, rarer snapshots, rationed catch-up and signed routes.

[The journal](scale.md) has what broke and what was tried. [data/](data) has the summaries of the runs on several machines.

## All 2,000 voters on one machine

One disk cannot sync for the full load, but everything else can be tried here. The machine is a 32-vCPU Xeon 2.3 GHz virtual machine with
ext4 on a virtio disk. It was shared with other work, which kept up to half of its cores busy, so every run is listed.
[The journal](scale-one-machine.md) has the earlier runs, one of which collapsed.

    muster up --groups 400 &
    time muster status
    kill -9 $(muster status --json | jq '.groups[].slots[].pid'); time muster status --wait 2m

| 400 groups, from c8235df to a7606ec | target | measured |
|---|---|---|
| `up` on a new folder, until every group serves | 60 s | 12.3, 20.4, 21.4, 21.8 s |
| `up` again after Ctrl-C | | 11.1 s |
| `kill -9` of all 2,000 at once, until all serve again; no operator | | 13.6 s |
| Ctrl-C, until all have resigned | | 3.2 to 3.5 s |
| `status` | 3 s | 0.56 to 0.70 s |
| `status`, with 286 voters frozen | 3 s | 2.1 s |
| idle cores | 4 | 1.74 (2.91 in an earlier, busier run) |
| idle private memory | 40 GiB | 11.5 GiB, and 0.44 GiB of page tables |
| redis-py 4.3's cluster client connects and reads the map of 400 leaders | | 0.08, 0.10 s |
| it sets and gets 4,000 keys across the groups | | every answer correct |

Cores are the growth of every thread's `/proc/PID/task/*/schedstat` over ten seconds, and memory is the sum of `RssAnon`. What an idle voter
costs does not grow with the fleet:

| groups | 4 | 40 | 400 |
|---|---|---|---|
| CPU, ms a second | 1.0 | 0.95 | 0.87 |
| private memory, MiB | 5.6 | 5.6 | 5.9 |
| sockets: four that listen, and one or two to each of four peers | 8 to 12 | 8 to 12 | 8 to 12 |
| threads | 9.3 | 9.3 | 9.2 |

A light load on every group costs more than its size suggests, since a group that is not idle sends heartbeats six times as often.
`muster bench --rate 2000 --sessions 20 --duration 20s` took 9.6 cores, with no failure, election or wrong answer. Its write p50 was 3.6 ms and its
p99 39 ms: 2,000 processes on 32 shared cores do not hold the 15 ms.

The fleet needs about 19,000 threads, so `kernel.pid_max` and any limit on tasks must allow that. The usual 32,768 holds one such fleet and not two.
`muster page` takes about 0.15 cores and 250 MiB to watch it.

### Draining 300 of them

    muster drill drain --groups 400 --rate 300 --clients 1 --seed 1

At a2870cf, [every promise that it tests held](../../docs/evidence/drills.md): 20,847 saved writes, 46,237 operations checked, 2,939 incarnations seen. Each wave
rescheduled 300 voters, 100 of them raced by a copy, and needed no operator.

| wave | groups that lost their majority | five ready voters everywhere after |
|---|---|---|
| at most two in a group | 0 | 41 s |
| at random | 8 | 62 s |

That misses the 30 s wanted of a real fleet, and while a wave lasted writes took seconds, in untouched groups too: the machine had no core to spare. Two other runs were
stopped for crowding it, one of them after a first wave of 97 s. [The journal](../drills.md) has all three.

## Running on many machines

The servers below are 8-vCPU virtual machines (AMD EPYC where it was checked) with 32 GiB, on hosts shared with strangers; the clients have 4 to 8. Their network runs through
a tunnel that takes about one of each machine's cores, and now and then goes silent for up to a second. Every run has real syncs, TLS between peers,
a password, an `ID` on every write, and every answer checked. Percentiles come from merged histograms.

    muster init --dir F --groups 400 --hosts h0@a,h1@b,...      # then copy F to every machine
    go build -o bin/ ./cmd/muster ./tools/scale
    bin/scale --dir F --host h0 --data /data start --wait 0      # on each server
    muster form --dir F
    muster bench --dir F --groups 0-19 --preload-only            # on each client, with its own groups or --shard
    muster bench --dir F --groups 0-19 --start-at T --duration 180s --keep --json 0.json.gz
    muster drill record --dir F --rate 1000 --clients 1 --for 186s --out 0.jsonl.gz   # on two more
    muster bench merge *.json.gz; muster drill check *.jsonl.gz

## A tenth of the fleet

40 groups at 85,000 a second on five machines 2 ms apart, at bc9597b. The skeleton (`tools/skeleton`, last at 2d2e0b2) only moves and syncs the same bytes,
at a 4 ms pace. The two ran in turn, 60 s each.

| | write p50, ms | p99 | p99.9 | voters' cores |
|---|---|---|---|---|
| Muster | 8.4, 8.8, 8.3 | **19.6**, 13.6, 13.6 | 32, 20, 19 | 8.2, 8.6, 8.0 |
| skeleton | 8.5, 8.7, 8.6 | 15.0, 25.8, 13.0 | | 12.3, 12.3, 12.2 |

How many a machine can carry, on the same five about 1 ms apart, at 8e2c8c9, 30 or 45 s a run:

| voters on each machine | operations a second | write p99, ms | voters' cores |
|---|---|---|---|
| 60 | 127,500 | 13.5, 14.1 | 11.8, 11.5 |
| 80 | 170,000 | 19.8 | 15.8 |

So 60 is the limit for eight cores, with nothing to spare; plan for 40.

### Again, at 55ee404

The same load on five other machines, 2 ms apart, and one client. **The 15 ms did not hold.** Three runs of 60 s on one fleet came first. To tell the code from
the machines, bc9597b and 55ee404 then ran in turn, each time on a new fleet; in the last pair 55ee404 went first. No operation failed, and no answer was wrong.

| | write p50, ms | p99 | p99.9 | voters' cores |
|---|---|---|---|---|
| 55ee404 | 9.5, 9.4, 9.3 | **27.0, 25.7, 22.4** | 42, 34, 41 | 9.9, 9.6, 8.7 |
| in turn: bc9597b | 9.2, 9.3, 8.7, 8.6 | **20.2, 23.8**, 13.7, 14.6 | 30, 35, 19, 45 | 8.5, 8.7, 8.2, 8.4 |
| in turn: 55ee404 | 9.3, 9.1, 8.8, 9.1 | **20.1, 22.7, 28.7, 49.4** | 30, 37, 44, 70 | 9.0, 8.8, 8.2, 8.3 |

The machines explain much of it. Two servers lost up to 0.9 cores to their hosts. In the first three runs the groups that those two led had a p99 of 17 to 35 ms, and the rest 14 to 16.
The last two runs of 55ee404 held 12 to 16 ms for 15 and 19 s, and then slowed. The client's own loss was recorded only in the last pair, where it rose from under 0.1 cores to as much as 0.36 at about that time.
But the old commit held twice and the new one never, so the two were also run **at the same moment**, as two fleets of 20 groups on five more machines. They did not differ,
in total or second by second. That would not show one of them slowing both.

| at once, three runs of 60 s | write p50, ms | p99 | p99.9 | voters' cores |
|---|---|---|---|---|
| bc9597b | 11.4, 11.6, 11.5 | 19.5, 29.8, 22.3 | 44, 74, 66 | 5.8, 6.0, 5.6 |
| the code of 55ee404 | 11.3, 11.5, 11.5 | 19.3, 29.8, 21.4 | 46, 72, 64 | 5.9, 5.9, 5.7 |

In one more run, one machine's 40 voters were killed at second 20 and started 3 s later. The longest gap in any group's writes was 155 ms, and all 40 were ready 4.4 s after their start.
Write p99 was 86 ms in the second of the kill, at most 30 ms in any later second, and 17.2 ms over the run. Nothing failed.

### Power cuts, at 55ee404

Four groups on those five machines, busy enough that each filled a reply segment every six seconds, for nine minutes. A cut drops whatever was not synced; the voters were started again 3 s later.

    muster bench --rate 60000 --writes 600 --reads 250 --duration 540s
    muster drill record --rate 1000 --clients 2 --for 542s

| machines cut | times | worst second's write p99 | all ready after the restart |
|---|---|---|---|
| one | 6 | 590 ms | 1.7 to 3.6 s; 7.6 s for one that was cut again while it started |
| two | 4 | 721 ms | 2.3 to 3.1 s; 5.9 s for two that stayed off for 12 s |
| all five | 8 | no service for up to 10.8 s, when two cuts came 4 s apart | 2.5 to 4.3 s; 11.0 s when two were still rejoining from a cut of their own |

Every group came back with no operator, and no voter logged damage or even a warning. The cuts left five snapshots and two reply segments half written, and most found old reply segments dropped and kept for reuse.
Only the cuts of all five made operations fail: 862,052 passed their 5 s deadline. None of 31.9 million answers was wrong, and all 90,000 keys were read back. The recorder's 399,395 operations
were linearizable, none of its 158,841 saved writes was lost, and no slot was ready twice. A third client created 102,058 sessions with `ID`s, and every 12 s resent those under 115 s old:
all 831,410 got their first reply, across every cut. These cuts do not tear a 4 KiB block, and any sync saves all renames; `storage.TestPowerCutAtEveryOperation` cuts at finer points.

### Faults under load, at b595155 and 350a30b

The 40 groups at 85,000 a second, in one run of six minutes at b595155: six servers in three zones, two client machines, TLS for clients too. A power loss drops whatever was not synced.

![Write p99 for each second of the run](data/40-groups-faults.svg)

| second | fault | worst second's write p99 | all ready after the restart |
|---|---|---|---|
| 13 | one machine loses power | 475 ms | 6.1 s |
| 38 | two do | 475 ms; as they came back the median was 57 ms for 2 s | 6.3 s |
| 64 | all six do, and are restarted 3 s later | no service for up to 7.7 s; 143,948 operations passed their 5 s deadline | 8.3 s, unaided |
| 99 | a zone is cut off for 8 s | 524 ms | |
| 124 | one machine can send but not hear, for 8 s | 885 ms | |
| 149 | one disk is held to 100 operations a second for 12 s | under 20 ms | |
| 174 | one disk is filled, and its voters restarted on it; they say why they cannot join | 1,245 ms | 5.2 s after space was freed |
| 204 | one wall clock jumps a day ahead, and 12 s later back | under 20 ms; 344 ms in the second after | |
| 224 | each machine is restarted in turn | mostly 120 to 240 ms, once 983 | 3.2 to 4.8 s each |
| 279 | one machine is destroyed, and an empty one takes its name | 508 ms | 3.8 s |

Nothing failed but in the total outage. None of 32.5 million answers was wrong, and all 900,000 keys were read back. Two recorders' 807,455 operations
were linearizable, none of their 358,391 saved writes was lost, and no slot was ready twice. Several spikes of up to a second, such as at 83, match no fault.

The three power losses were repeated at 350a30b on five other machines, and were just as safe: 9.3 million answers, none wrong; 199,042 recorded operations, linearizable; nothing lost.
They were **slower**. One machine's 40 voters took 15.7 s to be ready, and two machines' 18.8 s; the total outage lasted up to 10.1 s. While the two caught up, the fleet's median write took
100 to 200 ms for six seconds. Snapshots are paced on the disk, and only by a small window on the network: enough for a drain, not for two fifths of all voters at once.

## The whole fleet

400 groups at 850,000 a second, with TLS for clients too, and data on ext4 without a journal. `form` took 3 to 5 s, and loading 9 million sessions under 10.

| servers | clients | commit | for | write p50 / p99 / p99.9, ms | read p99 | worst group's p99 in 10 s | failed | voters' cores |
|---|---|---|---|---|---|---|---|---|
| 50 (400 cores) | 10 | 4463eb1 | 180 s | 26 / 116 / 283 | 116 | 655 | 0 | 123 |
| 100 (800 cores) | 20 | 4463eb1 | 15 s | 10.5 / 37 / 75 | 37 | 148 | 0 | 144 |
| the same | | | 62 s | 10.4 / 47 / 95 | 47 | 410 | 0 | |
| **the 65 least crowded (520 cores)** | 20 | 7c86bed | 180 s | 9.7 / **35** / 101 | 35 | 295 | 0 | 129 |

![Write p99 for each second of the steady runs](data/steady.svg)

**Why it misses.** The voters use a quarter of the cores that they were given; the machines do not get those cores when they need them. Under this load about a third of
the servers lost more than a whole core to their hosts ("steal"), and some lost three or more. A bare UDP round trip had a p99 of 12 to 36 ms, and a write needs two. In the 62 s run,
the 92 groups whose leader and client both lost under 0.2 cores had a p99 of 19.5 ms, and the 104 whose leader lost over 1.5 had 74 ms. Dedicated machines may well hold 15 ms,
as five quiet ones do at a higher density. That is an extrapolation.

**Headroom.** On the 100 machines, for 15 s each, 1.06, 1.28 and 1.70 million operations a second had a write p99 of 47, 51 and 50 ms, with no failure. Twice the load makes rounds
larger, not more frequent, so no limit was found.

### Faults at full load

    bin/scale ... drain --at T --voters 300 --most 2 --copies 30 [--originals die]
    bin/scale ... drain --at T --voters 300 --most 5 --copies 0 --seed 2
    bin/scale ... freeze --at T --group 7

A rescheduled voter gets SIGTERM, and its successor starts on the same directory at another port of the same machine; no disk moved between machines. One run each.

| fault | servers | untouched groups' write p99 | longest gap in a touched group | all ready after |
|---|---|---|---|---|
| 300 rescheduled, at most two in a group; 30 are raced by a copy and survive | 100 | 51 ms | 566 ms | 4.6 s; no copy was ready in its 3 s race |
| the same, but those 30 are killed after the race, under `superseded_storage = "rebuild"` | 65 | 74 ms | 645 ms | 8.9 s |
| 300 at random: 13 groups lose their majority | 100 | 41 ms | 3.6 s in those 13, which came back unaided; 615 ms in the rest | 8.5 s |
| a leader is frozen for 40 s with 5,000 writes in flight, and a copy takes its slot | 65 | 49 ms (all groups) | 474 ms | 2.5 s |

![Write p99 for each second of the drains, which begin at second 10](data/drains.svg)

The targets of 1 s for a gap and 30 s for readiness are met. The 15 ms for untouched groups is missed, as it is without any fault; it was met, at 13.3 ms, in a drain of 30 of the 200 voters on five machines.
The frozen leader was never ready again. Of its 5,000 writes 300 got their result, 4,000 `UNKNOWN` and 700 `CLUSTERDOWN`; none took effect twice.

No operation failed and no answer was wrong in any of these runs, and each ended by reading back all 9 million keys. The recorded histories of the four faults, the headroom run, the
62 s run and the 65-machine run, 1.1 million operations, were linearizable, with no saved write lost and no slot ready twice. The other two steady runs have only the load generator's checks.

## What it costs

From the runs before 55ee404. At that commit 40 groups took 8.2 to 9.9 cores and 39 to 42 MiB a voter, and after five minutes 190 MB of disk a voter.

| groups | machines | voters' cores | for each group | private memory for each voter |
|---|---|---|---|---|
| 4 | 5 | 1.2 | 0.31 | 39 MiB |
| 40 | 5 | 8.0 to 8.6 | 0.21 | 41 MiB |
| 400 | 50 to 100 | 123 to 144 | 0.31 to 0.36 | 40 to 44 MiB |

Nothing grows faster than the number of groups. A group costs less on a busier machine, where a wake-up more often finds a core awake.

For each voter of a group with 22,500 sessions at 2,125 operations a second:

| | measured | provide |
|---|---|---|
| CPU | 0.04 to 0.07 cores on average; a leader takes more | 0.2 cores, which leaves room for the kernel and for a neighbour's failure |
| memory | 39 to 44 MiB; up to 165 while sessions are loaded in bulk, and 256 in the faults above | 384 MiB |
| syncs | by design, 250 a second on three voters of the five and 20 to 40 on the others | 250 a second |
| disk writes | 2.3 MB and 420 requests a second | 5 MB a second |
| disk space | 80 to 115 MB in the run with faults, when snapshots were twice as frequent; now by estimate 260 at most, and 374 was seen at 60,000 a second. A restart writes a new copy before it deletes the old | 1 GB |
| network | by arithmetic, a leader sends 4.4 MB a second and a follower receives 0.7 | |
