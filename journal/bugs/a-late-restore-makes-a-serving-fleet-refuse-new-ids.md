# A late restore makes a serving fleet refuse new IDs

**Found by** an independent tester (a model).

**How it showed.** One `restore` was suspended in its drain, and another operator finished it. When the first went on, every new write with a dated ID got `TOOLATE` for five seconds, in every group.

**Cause,** from reading. `restoreRun.loadOne` sends `BirthsSoFar(now)` to `HorizonPath`. Unlike a load or an open, that op does not name the restore, so an open group obeys it.

**Fix.** From level 8, a store that a restore has opened ignores that op. Only a restore sends it, and whichever command opened the store had raised the horizon after every group was drained. To carry the horizon in the first `Load` would have needed a new format for the same effect.

**Left.** A fleet whose upgrade is unfinished still obeys it, since all replicas must apply an entry alike.

**Test.** `TestAHeldUpRestoreRaisesNoHorizonOnceTheStoreIsOpen`. In the tester's script, none of 546 writes was refused.
