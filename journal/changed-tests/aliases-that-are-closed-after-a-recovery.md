# Aliases that are closed after a recovery

Two tests of open bugs now require the right answer: `test.TestAGroupRefusesCommandsOnAliasesUntilARecoverHasRepairedThem` and `test.TestALookupWaitsForARecoveredGroupThatTheClientCannotReach`.
`muster.TestAnOldFolderGivesNothingBackToAGroupThatHasLostItsDisks` recovers a group beside one that is down, so it runs `recover --aliases`, as that command advises, before it requires health. The operators of the drills and the audit do likewise.
No check, limit or seed has changed. `formats.TestConstants` leaves the new field out of the first release's order, whose signature is the same.
A second reader checked this by reading the changes. The two tests require more than before, and the others only gain a step that `status` advises, before the same checks.
That step is a real cost to operators, which the changelog states. The drills take it only if `status` asks for it, so they would not notice a `recover` that failed to make a repair which it could have made. The tests in `test` do.
