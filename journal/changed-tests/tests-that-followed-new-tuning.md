# Tests that followed new tuning

These changed with their subjects, and had no record here. A model that wrote none of them read each beside its product code, and worked the new figures out from the rule.

| test | change | verdict |
|---|---|---|
| `TestInitSizesAFleetForItsLoad` (`86d1da39`, `1f22e5e8`) | `init` plans larger groups | **Stricter.** Each count follows from the sizing guide's limits. The limits on commands and on bytes written now have a row each |
| `TestCallsThatHavePiledUpTakeOnlyALeadersSpareTime` (`9829100a`) | After a slow round 6 old calls go, where 128 did, and the last round has 203 for 265 | **Rightly changed,** and still exact. The window now falls to 2, so the 6 are the third that old calls always keep. The 203 are that window and 201 quick answers |
| `TestTheDelayOfAnOverloadDoesNotBecomeUsual` (`bb3f762f`) | `>` became `!=` | Stricter |
| `TestAStartOnACrowdedMachineRestsOnlySoMuch` (`be2f01ac`) | The rests add up to 3.6 to 4 s, where they were 4 to 4.05 | **Rightly changed.** Rests now shrink as the limit nears, and never reach it. The upper bound, which protects the group, is stricter |
| `TestTailsAreLongOnlyWhileEachWitnessIsSentLittle` (`3a748d5a`) | The limit is 40 MiB for a witness, and was 24 for a fleet | As strict. Its rows lie nearer the limit, and the row of twelve groups fails under the old rule |
| `TestTheIntervalGrowsWithTheLoadButNotFarBeyondARound`, `TestTheIntervalSettles` (`09f8157c`, `3a748d5a`) | The usual interval and the least one | As strict. The floor, the slope and both ceilings still have an exact row each |
| `TestExpressRoundsAreEarlyButNoMoreInNumber`, `TestAFullRoundEarnsNoExpressOne` (`60210c40`) | They begin later than time 0 | As strict. A round at time 0 would now imply an endless rate |
| `TestTheIntervalFallsAsTheRootOfTheRate`, `sim.TestABusierGroupWaitsLessForItsRounds` (`8897472b`) | Their rates doubled with `lightRate` | As strict. We suspected that 36 reads a millisecond would fill rounds, and so pass without the rule. But the scenario fails when the leader ignores the rate |

Two new lines have no test, and both can only cost time. The backlog's tests call `noteAnswer` themselves, so they would not notice if a connection stopped doing so.
And no test asks that `startPacer.rest` reports true on a busy machine, which keeps a catch-up from resting twice.
