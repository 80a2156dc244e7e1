# A restore that asks who keeps an alias

A restore now stops if it cannot tell which session should keep an alias. In a fleet that has been below feature level 4, the audit then passes `--allow-wrong-aliases`, which gives the restore that it checked before. In any other fleet the question is a violation.
The test of the open bug expected the guess, and `TestARestoreLeavesTheChoiceBetweenTwoSessionsThatBothAwaitARepairToTheOperator` replaces it. See [the bug](../bugs/a-backup-before-the-repair-misplaces-an-alias.md).

A second reader found the new test stricter, and saw it fail with the fix taken out. The audit is as strict: it checks the same restore, and a question in a fleet that has never been below level 4 is a new way to fail. It never tries `--keep`, which only the tests cover.
