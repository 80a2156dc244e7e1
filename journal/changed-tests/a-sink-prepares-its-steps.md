# A sink prepares its steps

`storage.Sink` now returns a step for each chunk and record, and a scan gives it the open segment too. The tests in `storage/keep_test.go` follow that interface, and demand what they did:

- `TestARescanFindsWhatAFreshScanDoes` read the rest of the log into a sink before comparing it. It now compares the sink as the scans left it, and still needs 50 such loads.
- `TestASinkIsNotGivenWhatItHasRefused` refuses with a step that fails, in place of `Expand` and `Check`.
- `TestALoadIsNotResumedOnAnotherLog` calls `TakeSink` in place of `Resume`. Its mutant now leaves out the comparison of the records' hash.

**A model's second reading:** as strict, and they hide no fault. The first now demands more, since the scans alone must have loaded the whole log. The third's mutant was caught again.
In the second, a refused record can no longer reach the sink, by the form of the interface. It still shows that nothing follows a refusal, and that such a sink is not offered.
