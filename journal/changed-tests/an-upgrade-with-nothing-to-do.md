# An upgrade with nothing to do

That [now succeeds](../bugs/a-finished-command-refuses-its-repeat.md). `TestAnUpgradeStopsAtABadFirstHostAndGoesOnWithAGoodBinary` requires success and the same advice, where it required a failure.
The test in `test/upgrades/hosts_test.go` that kills the command at each step no longer excuses a failure of the last repeat.

**Second reader: as strict.** The first follows the new exit code and keeps its demand for the advice. The second is stricter.
