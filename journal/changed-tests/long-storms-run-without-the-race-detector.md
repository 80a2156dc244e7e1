# Long storms run without the race detector

Four tests in `frontend` run a storm on a fake clock, in one goroutine. The race detector can find nothing there, and made them ten times slower or more: they added 170 s to a step that is among CI's last to end.

| test | seconds under the race detector |
|---|--:|
| `TestASlowSpellOfASecondMakesAVoterRefuseNothing` | 71 |
| `TestAStormSettlesAfterEachStepInDelay` | 61 |
| `TestAnOverloadEndsThoughAnswersBecameSlowerAsItBegan` | 23 |
| `TestAnOverloadedVoterKeepsRoomForWhatItCarriedBefore` | 15 |

`-short` now leaves them out. Their loads and demands are unchanged, and CI runs them in `go test ./...`. The storms that also run with porters stay under the race detector.

**Not chosen.** Shorter storms would be less strict. A profile showed no waste in the harness.

**A second reader** (a model) finds that the four use one goroutine, and still run unchanged in `go test ./...`. Under `-short` they are reported as passed, and not as skipped.
