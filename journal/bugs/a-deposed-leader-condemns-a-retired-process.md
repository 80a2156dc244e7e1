# A deposed leader told a process in the voter's own directory that it was superseded

**Found by** the simulator's random runs.

**How it showed.** In seed 89005031 of `TestRandomMoves` at `bb773e1a`, a voter was replaced by a second process in its own directory. A leader that had slept through this woke, and refused the first process as superseded.
Its status said that it would never count. When the new voter died it was seated, rightly, on the current storage. Nothing was lost.

**Cause.** A claimant [ignores a deposed leader](a-deposed-leader-calls-a-voters-own-disk-superseded.md) if its storage shows a later term. It learned that only when it scanned the logs,
which a process skips if it has just lost its slot.

**Fix.** At first it took the term from the manifests. That has given way to [a general rule](a-sleeping-leader-condemns-a-damaged-disk.md): a claimant that has read no log is refused only after a quorum round.

**Cost.** That round.

**Test.** `sim.TestALeaderThatSleptCallsNoRetiredProcessInTheVotersDirectorySuperseded`, which fails without the fix.
