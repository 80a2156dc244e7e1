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

## What went wrong

The first measurement showed voters that had been ready for seconds and had not yet marked their seats or pruned. A kept log is often due for a checkpoint at once, and that ran first.
The next restart then found two logs, and read 6.6 GiB. A seat is now marked whatever else runs, and a kept log is pruned before its first checkpoint.

## How it is tested

`internal/store/storage/keep_test.go` crashes and fails `Keep` at every operation, and has a live owner reuse its files at every operation. `internal/lab/sim/large_test.go` has the scenarios, and random runs in which every log counts as large.
The simulator's flag `-large` does that for any script, though those that wait for a copy, or that forge a snapshot's head, then fail. `muster drill large` checks a real group's history.
