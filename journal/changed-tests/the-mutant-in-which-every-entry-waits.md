# The mutant in which every entry waits

Since reads go on past a held entry after ten seconds, `TestAGroupWithNoWriteWaitingServesReadsWhileNoMarkIsStored` no longer caught it. That test is unchanged, and the mutant now names the new `TestAnEntryThatOnlyMovesLogTimeWaitsForNoMark`.

Three more mutants name new scenarios, since later fixes had moved the seeds of their old ones off the cases that caught them: `TestALeaderThatWasPausedDuringASyncSoonLeadsAgain`,
`TestRecordsOfProgressDoNotHoldUpTheCorrectionOfALevel` and `TestARecordOfProgressDoesNotSpoilAHandover`.

A second reader checked all four, and found them as strict. The old scenarios are unchanged and still run, and the mutants make the same edits.
