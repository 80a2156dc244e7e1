# `recover` finished a move on an uncommitted install, if its source had lost earlier moves too

**Found by** the simulator's random runs.

**How it showed.** In seed 89003243 of `TestRandomMoves` at `bb773e1a`, a move's source lost its disks and was recovered while the target had no leader. The record then had the move as finished.
The target elected a leader that had never installed it, so nobody served those hash slots. A scenario showed that a source on an old backup also deleted its copy of them, which was the only one.

**Cause.** A group with no leader is heard through its best log, whose last entries may never be committed. The record allowed for that if the source was silent, or
[still owned the hash slots at the epoch just before](an-uncommitted-install-deletes-a-rolled-back-sources-copy.md). A source that was further behind counted as a witness, though it knew nothing of the move.

**Fix.** A move that the folder does not have as finished stays unfinished if only the log of a target with no leader shows the install, and its source does not serve and has not reached its epochs.
The source then sends what it has, and a target that does have the hash slots acknowledges that unread. This replaces the earlier rule.

**Cost.** If the install is committed after all, the source's plan has said "Start empty" or "Old copy kept" of sessions that survive. A plan that keeps an old copy needs `--dead` for a group that has no leader.

**Test.** `sim.TestAnUncommittedInstallDoesNotFinishAMoveWhoseSourceHasLostEarlierOnesToo`, whose three cases fail without the fix.

**A second reader** read the rule, and ran the tests of moves and of `recover` on real voters, which passed. None of those stages an uncommitted install.
