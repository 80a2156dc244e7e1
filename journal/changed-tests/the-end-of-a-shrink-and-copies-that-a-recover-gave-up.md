# The end of a shrink, and copies that a `recover` gave up

- The case of a shrink has left `TestOpenBugARollbackLosesWritesWhoseHoldersAreNoLongerListed`. It only told the simulator that a leader's map was stale, which [the fix](../bugs/a-shrink-retires-the-only-holders.md) prevents outside the simulator. A test with real voters takes its place.
- The test of a voter without hints, and the open bug's test of a group with exactly half, are now cases of `server.TestALeaderDistrustsGroup2AfterAShrinkWhateverItsHints`. The map in the log is there the whole one, as the command now makes it.
- The test of the warning "Old copy not kept" now requires that the plan is refused, as `TestNoPlanGivesUpTheOnlyCopyInAGroupBelowLevel4`. It replaces the open bug's test for that level too.
- A test required that a `recover` at level 3 lists and deletes the only copy. As `TestRecoverDeletesNoSessionsThatAnOlderBuildCannotKeep`, it requires a refusal, and every session after an upgrade.
- `TestRecoverDoesNotWaitToListHashSlotsThatNobodyServes` used that deletion to leave hash slots unserved. It now moves ten that have no session, which may still be given up. Its other steps and its checks are unchanged.
- The case of a parcel's target has left `TestRecoverListsTheLossOfAParcelThatWasDroppedFirst`, and `TestAParcelThatIsTheOnlyCopySurvivesTheRecoveryOfItsTarget` requires that the session is kept.

A second reader checked these. The three that now require a refusal or a kept session are stricter, and each of the tests with real voters was seen to fail with its fix taken out.
The table of maps has each case that the deleted rule needed, with the map that the command now logs, and the test with real voters fails if the command does not log it.
`TestRecoverDoesNotWaitToListHashSlotsThatNobodyServes` is as strict: it still fails if the repair does not refuse hash slots that nobody serves.
One check had gone with the old test at level 3, which was the only one to require the plan's line "Deleted". The test of unserved hash slots now requires that line, though only with a count of no sessions.
That reader added a first step to `TestRecoverOfAParcelsTargetKeepsTheOnlyCopyForItsOwner`, which requires a refusal while the owner is down, and left the rest as it was.
