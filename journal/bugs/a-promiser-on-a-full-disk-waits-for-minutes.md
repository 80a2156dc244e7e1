# A promiser whose disk had stalled, and was then full, kept its group down for minutes

**Found by** the simulator's random runs.

**How it showed.** In seed 89033439 of `TestRandom`, a voter's disk hung for 15 s while it stored a promise. The roll call had long been given up, but the voter went on waiting for its founding, and no other roll call could start.
It did not say that it needed space. Nothing was lost.

**Cause.** A promiser's wait grows with the time that its disk last took. It times the disk again by rewriting its manifest, but ignored a failure of that write, and so kept the old figure.

**Fix.** That failure now ends the promise, as any other failed write does. The process could not have passed a recheck anyway, since its subdirectory takes no more writes.

**Cost.** None that was seen. It is still 30 s until the disk is timed again.

**Test.** `sim.TestAPromiserWhoseDiskStalledAndIsNowFullDoesNotKeepWaiting`, which fails without the fix.

**A second reader** read it, and found no fault: the promiser gives up as it does after any other failure of its disk.
