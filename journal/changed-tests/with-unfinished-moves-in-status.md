# With unfinished moves in `status`

- `cmd/muster.TestAMoveThatIsKilledAtAnyStepIsFinishedByRunningItAgain` also demands that `status` names the move that has begun. Its other checks are unchanged.
