# Tests that changed with dated IDs

[Dated IDs](../dated-ids.md) replaced the guessing of a command's age.

| tests | change | why it is as strict |
|---|---|---|
| all of package `inputage`, `frontend/silence_test.go`, `proxy/ownid_test.go`, `client/received_test.go`, `loop.TestFullPacketsAreToldFromOthers` | deleted | They checked the guess, which is gone. `frontend.TestAnAttemptThatWasHeldUntilItsIDIsForgottenIsTooLate` checks the outcome instead, also in the cases that were open bugs |
| `test.TestAnAttemptThatFollowsALongSilenceIsRefusedAndItsRepeatIsServed` | replaced by `TestARepeatGetsTheFirstReplyUntilItIsTooLate` | A silence no longer refuses a write. The new test repeats one until its ID is really forgotten |
| the open bug of a program's own repeat after a lossy recover | renamed `TestAProgramsOwnUndatedIDCountsAsNewAfterALossyRecover` | Its steps and symptom are the same. It now shows a limit |
| `backup.TestRepliesGoToTheirKeysGroupsUnlessTheyHaveExpired` | now `TestRepliesGoToTheirKeysGroupsHoweverOldTheBackupSeems` | It required that an old backup's replies be left out, and now that they be loaded |
| the fleets' tests, the hostile clients, the drills' recorder and the simulator's clients | send dated IDs | Nothing else in their loads has changed. The recorder stops repeating a write at `TOOLATE`, and the simulator leaves such a write in doubt |
| `sim.TestALeaderThatSleptBarsNoStorageOfItsSuccessor` | the woken sleeper's claims are held back in its last step | See below |

That scenario ends by letting the successor take its slot. But the sleeper is superseded too, and the scenario has superseded storage rebuilt, so the two raced, and either may rightly win.
Before dated IDs it failed for 4 of seeds 1 to 100 (16, 33, 34 and 94). Longer IDs moved the race onto seed 1. Every assertion is as it was, and so are the seeds.

**A second reader** found two changes easier, and made both strict again. The rest are as strict.

- The simulator left any `TOOLATE` in doubt, so a store that refused good IDs would have passed. One within the window now fails the check `too-late`, unless the run has lost writes on purpose.
- Holding the sleeper's claims back took the race out of its scenario. Two more variants keep the race, and require that its winner serves.
