# A resize beside an unadmitted group

`TestVotersWithNoHostsFolderServeNothingFromBeforeARollback` accepts either of the two refusals of `resize`, since which one comes depends on whether its plan has learned of the old moves. It now also requires a refusal when it has.

A second reader found that as strict. Both refusals leave the group unstarted, the later checks are the same, and three other tests still require the first wording.
But that commit also deleted two tests, which was not listed here. One required a restart by [a rule that was withdrawn](../bugs/added-group-latches-after-an-upgrade.md), and is now a test of that open bug.
The other, `TestAnOlderBuildsDisksFromBeforeARollbackServeNothing`, is true without the rule and guards against its return. **It is restored,** and passes.
