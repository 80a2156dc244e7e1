# Storage that two processes can share without a lock
<!-- topic: a voter -->

Figures are from a 32-vCPU Xeon 2.3 GHz virtual machine, ext4 on a virtio disk, shared with other work.
How the open segment is written is a decision of its own: see [log-writes.md](log-writes.md).

## The problem

An ordinary write-ahead log assumes that it is alone in its directory. Ours may be started twice in one
directory, on hard links to a live voter's files, or on a directory that is swapped under it. And a roll call
uses the log as evidence, so a log that comes back *silently shorter* can lose a saved write, while one that
*falsely looks damaged* calls for an operator.

## Why not a library

Each log that we know of repairs a torn tail by truncating it, and several recycle files (etcd's `wal`,
Pebble, tidwall/wal, HashiCorp's raft-wal). Through a hard link, and with no check for one, either destroys the live original. Most also
take a lock file, which is copied or defeated with the bytes. This was judged from their designs; none was
built or measured. We use `os.Root` for directory handles and `hash/crc32` for checksums.

## Decisions

**Names instead of a manifest.** A manifest that lists the live files is the usual answer, and makes a missing
file obvious. But appends (when they begin a segment) and checkpoints would both rewrite it, so one would wait
for the other's syncs. And a backup copied over the directory replaces the manifest with an older, consistent
one: a silently shorter log, with the open segment untouched. With numbered names the newest snapshot wins, and
whatever a backup brings back is ignored.

**`.open` and `.closed`.** To notice that the *newest* segment is missing, the one before must say that it has a
successor. The first idea was a closing record. It fails with hard links: the copy shares the segment, receives
the closing record, lacks the successor, and turns damaged because of what another process did. A rename belongs
to one directory only. It had a second benefit that was not planned: a closed segment no longer has the name under
which any backup holds a shorter version of it. So a restore over a live directory can harm only the open segment,
and the check after each sync looks at one file, not at all of them.

**Series.** `Reset` must replace a snapshot and a log together. The new segment is written first, in a new series
that readers ignore until its snapshot is renamed into place. Series 0, which holds only terms, exists from the
start, so that "no snapshot yet" and "the snapshot is missing" look different.

**A marker in every record.** After a bad record, the reader must know whether a later one exists, and cannot trust
any length. Trying a checksum at every offset is quadratic, and lets a client store a value that looks like a record,
turning the next torn write into "damage" on every voter that the power cut caught. Each record instead begins with
a secret 64-bit salt plus its own offset. The salt differs for each file, which also exposes misplaced files.

**Damage must be seen twice.** A reader lists a directory and then opens files that a live owner is renaming and
deleting. Rather than reason about each such race, `Look` starts again when a name vanishes, and believes in damage
only when two attempts agree. A damaged directory is read twice, which is a small price. It starts again from the
top: when a subdirectory is pruned, the log has moved to one that may have been read before it had any.

**Snapshots in steps.** Latency of a neighbour's 3,000-byte appends, while snapshots of 512 MiB are written and
removed with no pauses (`go test ./internal/store/storage -run - -bench Beside -benchtime 3x -count 2`, at 7efd175):

| flushed every | a snapshot takes | neighbour's p99 | worst |
|---|---|---|---|
| 256 KiB | 0.70, 0.80 s | 0.76, 0.86 ms | 44, 49 ms |
| 1 MiB | 0.59, 0.65 s | 1.8, 2.3 ms | 42, 49 ms |
| 8 MiB | 0.51, 0.51 s | 6.0, 6.1 ms | 38, 49 ms |
| only at the end | 0.46, 0.47 s | 1.7, 2.7 ms | 179, 188 ms |

The last row's p99 flatters it: the loop is closed, so a long stall counts once. The 40 to 50 ms that remain in
every row were a surprise, and are not from writing at all: see "Removing files" in [log-writes.md](log-writes.md).

## A trap

Entries 2 to 6 are overwritten by a new entry 2, and a snapshot is then taken at 2. A reader that leaves out the
entries that the snapshot covers also leaves out the overwrite, and brings 3 to 6 back from the dead. So reading
starts at the last record that reaches into the snapshot. For the same reason a snapshot notes how far the log was
synced, and a damaged log that stops short of that offers no entries at all.

## What cannot be detected

- Rot in the last record of the open segment, or that segment cut short, looks like a torn tail. The slot is then
  unsound, as if restored from a backup; the design allows for two of those.
- A whole subdirectory that is removed from a stopped voter's directory leaves no trace.

Disk use is two snapshots, the log between two checkpoints, and a few segments more. Remembered replies are in reply segments, which
snapshots share, so they count once; those that a checkpoint no longer needs stay as spares until the next. A restart
needs room for one more snapshot, with its reply segments, until it is seated. What `replace` sets aside is the operator's to delete.

## How it is tested

The tests keep a plain model of what has been confirmed. They cut the power at every file system operation, fail every
operation once, fill the disk at every byte, flip every bit, truncate at every length, remove every file, and interleave
a reader with a writer operation by operation. Those that can run on a real disk run on both it and `memfs`, which is
what shows that `memfs` is faithful. It found one difference: `os.Root` hides `ENOTDIR`, so a stray file with a
subdirectory's name stopped `Look` on the real disk only.

Nineteen rules were then broken by hand, one at a time. Seventeen failed a test. The two survivors were the directory
syncs after closing a segment and after dropping the old series, which matter only when a power cut *and* the loss of a
file come together; `TestFileLostAfterAPowerCutNeverShortensTheLog` now catches both.

`Look` verifies 3.7 GB/s from the page cache (`-bench Look`). A process's whole life on `memfs` takes 134 µs (`-bench Simulated`).
Both are as of 7efd175.
