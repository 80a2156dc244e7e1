# A test of deletes and bars is now two

Only half of `TestOpenBugALossyRecoverUndoesDeletesAndBarsUnnoticed` [is a limit](../proofs-that-were-read-again.md#what-a-loss-takes-back). It became `TestALossyRecoverBringsBackADeletedSession` and `TestOpenBugALossyRecoverUndoesABar`, each with its half of the steps and assertions.
`TestASalvageBringsBackADeletedSession` has the same script as when it showed an open bug. Nobody else has read these changes.
