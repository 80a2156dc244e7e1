# A late restore makes a serving fleet refuse new IDs

**Open.**

**Found by** an independent tester (a model).

**How it showed.** One `restore` was suspended in its drain, and another operator finished it. When the first went on, every new write with a dated ID got `TOOLATE` for five seconds, in every group.

**Cause,** from reading. `restoreRun.loadOne` sends `BirthsSoFar(now)` to `HorizonPath`. Unlike a load or an open, that op does not name the restore, so an open group obeys it.

**Fix to try.** Carry the horizon in the first `Load`.

**Test.** `TestOpenBugOfEachScript` runs [its script](../../test/openbugs/testdata/restores/a-late-restore-makes-a-serving-fleet-refuse-new-ids.py).
