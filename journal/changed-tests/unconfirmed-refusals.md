# Unconfirmed refusals

- The test that showed a trial's disks forgetting their refusal is now `TestDisksOfATrialThatALeaderHasRefusedDoNotRestartTheGroupHoweverFewTheyHeard`. It has six cases in place of one, and also requires a latch that outlasts a restart, and that the originals then restart by themselves.
  The copies restart with no firewall that rejects, as in `endTrial`.
- The thief of `TestOneForgedRefusalLatchesNoRestartOfAWitness` and `TestAForgedRefusalIsForgottenOnceTheVoterIsSeated` also forges the seat's revision, as a real ruling has one. A ruling without it is no longer stored, so both would have passed for no good reason.

A second reader checked both, and they are as strict.

A second reader (a model) checked two later changes. The test of a forged refusal now requires the restart, where it expected the bug, and is stricter.
`TestTheLastLeaderOfALaterTrialLatchesAnHonestRestart` has the same two runs as the expected failure that it replaces, and is as strict.
