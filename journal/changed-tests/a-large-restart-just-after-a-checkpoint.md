# A large restart just after a checkpoint

`TestALargeRestartCopiesNothing` failed on 14 of 150 seeds, though not on the three that it runs, until one more message in a form changed their timing.

If the founder has just written a checkpoint, it has dropped the entries that lead on from another disk's stored commit index, and must send a snapshot. That costs only time, and the design allows it.

At first the test was made to wait before each restart until no disk's snapshot was beyond another's commit index. A second reader (a model) found that **weaker**: it steered round the failing state, in all three variants.

As that reader proposed, the test again restarts at once, and allows a copy only if that state held. The restart of one voter allows none, as at first.

**It is still weaker than the original:** in that state, it no longer checks that a restart of three or five voters copies nothing. It does check that all are seated and that the write is kept.
