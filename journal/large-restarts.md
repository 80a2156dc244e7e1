# A large group restarts without copying its data
<!-- topic: failovers and restarts -->

**Chosen:** the first scan loads the log, and later scans skip its finished files. The new subdirectory takes those files by hard link.
A founding, and the snapshot for a voter that missed one, travel as entries.

## The problem

A stress test restarted all five voters of one group. The outage was 16 s with 439 MiB, and 92 s with 3 GiB. Four costs each grew with the data:

1. Every step of a roll call scanned the directory again. One voter read 65 GiB for a log of 3.2.
2. The founder alone loaded its log, and then sent all of it to the other four, from one thread.
3. Each voter wrote a whole snapshot before it could vote.
4. Under load the leader kept only 64 MiB of entries. So a follower loaded its log, copied it, and was then sent a snapshot anyway: 69 s, against 23 for an empty disk.

## Reading once

The scans are there because another process may have written in the directory since the last one. But it can only have added files, or appended to an open segment.
So a scan still lists and opens everything, and reads the open segments. It remembers its state after each finished file, under a hash of the inodes, sizes, times and salts so far.

- *Remembering each record* would have needed memory in proportion to the log. A state for each file does not.
- *Skipping a scan if no time has changed* was rejected: appends over zeros change no size, and a file's time is only as fine as the kernel's tick.
- *A scan and then a load* reads twice, and a voter with little spare memory has no page cache for the second. So the first scan feeds the loader, and `Load` reads only the open segment.
  The price is that a copy which is going to be refused loads its sessions first. It lets them go when it is refused.
- A voter that survives the loss of its majority has the state in memory already. It scans once, and loads nothing.

What is lost: rot that begins after a boot key's first scan is not seen until the next start. That was always so for rot after the copy had been written.

## Keeping the files

[An earlier entry](restarts.md) ruled out hard links, "because a process must never depend on bytes that another may reuse". But an owner already leaves a file alone
if it has a second link, for the sake of `cp -l`. So a link is a lock that cannot be copied. Four details remained.

- **The kernel looks a name up, and links it later.** In between, the owner may rename the file, count one link, and begin to overwrite it. So the old name is checked after the link.
- **The open segment is copied.** Its owner may append to it, and its last record may be in the page cache although its sync failed.
- **Linked files are synced.** An operator may just have put them there with `cp`.
- **Salts** derive from a subdirectory's secret, so a small file lists those of the kept files. *Sharing the secret* would have given two live writers the same salts for their next segments.

*Renaming* the files into the new subdirectory would need no links, but is not atomic, and would harm a live owner. *Referring* to the old subdirectory would have made every rule of pruning depend on other subdirectories.

If anything refuses, the voter writes a snapshot as before. So does one whose state is under 4 MiB, for which that takes fewer syncs and shortens the log too.
A group at feature level 4 does as well, since it may yet go back to a build that cannot read a kept log.

## A founding as an entry

Links do nothing for a roll call while a founding exists only as a snapshot. An automatic founding changes just the roster, the tail key, the counter and the level, so it is now also a log entry.

The first design had the founder send each promiser its missing entries and the founding. That does nothing for a voter that misses the roll call, which is likely when loading takes seconds
and the coordinator waits for 1.5. So the rule belongs to every transfer: the receiver's first receipt names the last entry that it has applied, and a sender that has passed through that entry sends those since.
The receiver applies them, checks that it has the snapshot's position, roster and key, and goes on as if it had been sent the snapshot. Raft and the roll call are unchanged.
An operator's founding can change the sessions in many ways, and stays a snapshot.

## Entries for a voter that is away

They now stay up to a quarter of the state's size. A voter that misses more is still sent a snapshot, after it has loaded its own log in vain, and so is slower than a rebuild by that loading.
Keeping a whole state's worth would close most of that gap, and would double the memory of the other four.

## Loading faster

With those changes nearly all of a restart is the one pass. For a million sessions of 1 KiB and 770,000 logged writes, on a busy machine, reading and checksums were 21% of it, copying the entries 7%,
first touches of memory 20%, the index of keys 21%, and the rest mostly applying.

- The reading now runs on one core while another applies.
- Filling 1 GiB of fresh memory took 0.76 and 0.85 s of CPU. With `MADV_POPULATE_WRITE` it took 0.72 and 1.05, and with huge pages 0.09 and **4.5**, as the kernel had them or had to compact. Neither was kept.

## Results

All are from `go run ./tools/measure --secure --max-store-mib 6000 large --plain --reads 1 --writes 1`, on a 32-vCPU EPYC virtual machine, with the files in the page cache. No answer was wrong.
A cold start is bounded by the disk too, and was not measured. Times are seconds until all five are ready, and sizes are the most MiB that a restarted voter read and wrote.

The first series had the machine to itself, and one run each. That build had the first four changes above, which were not measured apart. It read and applied on one core.

| data, writes a second | all five | three | one | rebuild |
|---|---|---|---|---|
| 800,000 × 4 KiB, 625 | 5.4; 3,386, 11 | | 5.0; 3,261, 14 | |
| 1,000,000 × 1 KiB, 16,000 | 5.9; 2,491, 21 | 9.0; 6,753, 372 | 8.3; 2,096, 256 | 14.5; 1, 1,256 |

In the second, the two sizes ran side by side on 16 cores each, the smaller on tmpfs. The old build ran first, and then the new, so they did not alternate. The host was busy: in each half the processors waited about 100 s for it.

| data, writes a second | build | all five | one | rebuild |
|---|---|---|---|---|
| 112,500 × 4 KiB, 625 | `939c3e24` | 11.9, 6.4, 4.9; up to 5,971, 451 | 3.8, 1.4, 1.5; up to 1,427, 463 | cut short by the run's limit of 55 s, 13.5, 13.1 |
| | `8061fab3` | 1.8, 1.4, 1.5; up to 656, 7 | 1.3, 1.0, 1.0; up to 539, 19 | 13.7, 15.2, 13.7 |
| 1,000,000 × 1 KiB, 16,000 | `939c3e24` | 20.0; 19,172, 1,144 | 6.6; 3,849, 1,234 | 19.9 |
| | `8061fab3` | **6.4**; 2,120, 12 | 7.8; 2,102, 134 | 20.1 |

**The aim of 3 s plus 2 s a GiB is missed for a million small sessions under load,** where it is 4.9 s. Up to a million logged writes are then replayed on one core, after a million sessions have been indexed.
These runs show no gain from reading on a second core, nor could they, given their noise.

The old build restarted one voter sooner there, and did not repeat the 69 s. Its restart of all five had just rewritten the snapshot, so it had almost no log to replay. A kept log is replayed again at each start until its next checkpoint.

## Faulting memory in on another core

Half of loading a snapshot was first touches of memory. `MADV_POPULATE_WRITE` had saved no CPU, but it can run on another core. So a store of over 128 MiB now has each new region of 8 MiB filled with pages in the background.
On an otherwise idle 32-vCPU EPYC, alternately, `go test ./internal/store/session -run - -bench 'Load$' -benchtime 2x` took:

| a million sessions of 1 KiB | seconds |
|---|---|
| before | 1.86, 1.82, 1.85 |
| **faulted in ahead** | 1.11, 1.20, 1.18 |
| also [prefetching the index of keys](patches/prefetch-while-loading.diff) | 1.24, 1.08, 1.24 |

**The guess about the index was wrong twice.** Its misses were a fifth of the profile, but prefetching gained nothing, and was left out. Growing it was 3%, so sizing it first was not tried.

A restart of all five under load, as above, went from 6.4, 6.4 and 6.4 s to **6.0, 5.5 and 5.5**, which still misses 4.9. Replaying the log is now two thirds of the applying core's work, and no function has over a seventh of that.

Leads:

- Decode and check the entries on the core that reads them.
- Under heavy load a second passes between a claim and the start of the Raft node, against 0.1 s otherwise. A guess is that appends for the old incarnation are read first, at the rate allowed to strangers.
- On a crowded machine a start still rests for up to 4 s, even while its whole group is down.

## What went wrong

A review found two faults in the first version. The new file of salts was sorted among the log's segments, so that reclaiming room after a crash could delete it, and leave the only log unreadable.
And a link is no lock once the successor has removed the owner's name: the owner, with the file open, then counts one link. Both are fixed in `768c6481`. The first 750 random seeds had found neither.

The first measurement showed voters that had been ready for seconds and had not yet marked their seats or pruned. A kept log is often due for a checkpoint at once, and that ran first.
The next restart then found two logs, and read 6.6 GiB. A seat is now marked whatever else runs, and a kept log is pruned before its first checkpoint.

## How it is tested

`internal/store/storage/keep_test.go` crashes and fails `Keep` at every operation, and has a live owner reuse its files at every operation. `internal/lab/sim/large_test.go` has the scenarios, and random runs in which every log counts as large.
The simulator's flag `-large` does that for any script, though those that wait for a copy, or that forge a snapshot's head, then fail. `muster drill large` checks a real group's history.
