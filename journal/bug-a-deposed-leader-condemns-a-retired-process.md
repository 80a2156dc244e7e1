# A deposed leader told a process in the voter's own directory that it was superseded

**How it showed.** In seed 89005031 of `TestRandomMoves` at `bb773e1a`, a voter was replaced by a second process in its own directory. A leader that had slept through this woke, and refused the first process as superseded.
Its status said that it would never count. When the new voter died it was seated, rightly, on the current storage. Nothing was lost.

**Cause.** A claimant [ignores a deposed leader](bug-a-deposed-leader-calls-a-voters-own-disk-superseded.md) if a manifest says that a voter was seated there in a later term. It noted that only when it scanned the logs,
which a process skips if it has just lost its slot, and gives up if another keeps the directory busy.

**Fix.** It takes that from the manifests that it reads for each claim.

**Cost.** None: they were read already.

**Test.** `sim.TestALeaderThatSleptCallsNoRetiredProcessInTheVotersDirectorySuperseded`, which fails without the fix. The busy directory has no scenario of its own.
