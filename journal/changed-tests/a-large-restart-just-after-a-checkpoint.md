# A large restart just after a checkpoint

`TestALargeRestartCopiesNothing` failed on 14 of 150 seeds, though not on the three that it runs, until one more message in a form changed their timing.

If the founder has just written a checkpoint, it has dropped the entries that lead on from another disk's stored commit index, and must send a snapshot. That costs only time, and the design allows it.

The test now waits before each restart until no disk's snapshot is beyond another's commit index. It still allows no copy, and passes on 100 seeds of 100.

It has had no second reader yet.
