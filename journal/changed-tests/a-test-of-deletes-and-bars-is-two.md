# A test of deletes and bars is now two

Only half of `TestOpenBugALossyRecoverUndoesDeletesAndBarsUnnoticed` [is a limit](../proofs-that-were-read-again.md#what-a-loss-takes-back). It became `TestALossyRecoverBringsBackADeletedSession` and `TestOpenBugALossyRecoverUndoesABar`, each with its half of the steps and assertions.
`TestASalvageBringsBackADeletedSession` has the same script as when it showed an open bug.

**Second reading** (another model): as strict. Each half still fails if its symptom goes, and the delete must now be confirmed. `showsLimit` plays the same seed as `showsOpenBug`.
The other changes of `9dc1d036` move steps into `backdate` and `dateFollowsFastClocks` unchanged, add tests, or take a wait away. `3817a72c` changes no test.
