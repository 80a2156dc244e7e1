# A move while a closed group is down ends a restore's resumption

**Open.**

**Found by** an independent tester (a model).

**How it showed.** One of three groups went down as a restore's loading ended, so the restore opened the other two, and failed. Those saved writes, and a `move` between them succeeded. When the third returned it was closed, and the printed command was refused. The only plan emptied all three, and did not say that two had served since.

**Cause,** from reading. `backups.CheckNoRestore` sees only groups that answer, and `RestorePlan.name` digests the whole map, not just the closed groups' ranges.

**Fix to try.** Once some group is open, resume if the closed groups' hash slots are unchanged. Or refuse moves until the restore has noted in the opened groups that all are open.

**Test.** `TestOpenBugOfEachScript` runs [its script](../../test/openbugs/testdata/restores/a-move-while-a-closed-group-is-down-ends-a-restores-resumption.py).
