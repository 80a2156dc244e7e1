# A voter on a full disk rejoins with the least room
<!-- topic: failovers and restarts -->

In an outside trial, a voter with less free space than its snapshot failed to join, and wrote its memory to disk in case its log was lost.
The log was intact. Whatever the operator freed went on that copy, so the next attempt failed in the same way.

We considered asking the file system for its free space, but the size of a snapshot is known only by writing it, and quotas differ. So the copy of memory is
still written, as a trial. If the directory turns out to hold all that was acknowledged, the copy is deleted again, and the voter claims with room for one.
It then joins from the leader's snapshot, since copying its own stale log first would take twice the room. In the trial's reproduction, with a 20 MB snapshot,
the voter now rejoins after the first 26 MB is freed.

[Slow disks](slow-disks.md) has what the simulator then found with disks that stay nearly full, and what remains.
