# A repair of aliases no longer guesses

The ranking of sessions is gone, and its test with it. `aliases.TestASessionLosesAnAliasOnlyIfItAloneCanHaveGivenItUp` has all eight cases of the new rule, and `recovery.TestARepairDoubtsEveryHashSlotThatALossMayHaveReached` its inputs.
Where the old test demanded a guess, the new one demands that nobody loses. The two tests of open bugs in that package are replaced by five on real voters, in `cmd/muster/contest_test.go`.
The test of the revived token is now `session.TestAFloorIsNotLoweredPastATokenThatWasRevokedMeanwhile`. It revokes a token in the same gap, with the writes that the repair now makes, and demands a refusal.
`TestARepairOfAllGroupsAfterAKilledRecoverTakesNoAliasFromALiveSession` is unchanged, but that its killed `recover` is now a helper.

A second reader checked these by reading, and found them as strict: each old case that demanded a guess could take a live session's alias.
Another reader checked the table of cases, the revived token and that helper, by reading. The old table required guesses, one of which was the bug, and the new one covers every input of the rule. The other two are as strict. That reader did not read the four tests on real voters.
