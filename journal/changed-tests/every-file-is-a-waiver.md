# Every file without far voters is a waiver

`TestAnyFileThatAsksForNoFarVoterIsAWaiver` and `TestALeaderThatMissedTheEndOfAsyncSavesNothingInTheEastAlone` checked which files set `Config.FarIsWaived`. The first required that a file of one zone does not, which was [a bug](../bugs/a-leader-that-missed-a-return-saved-writes-in-one-zone.md#a-file-from-before-the-second-zone).

That flag is gone, and so are both tests, and the mutant that patched it. Without the flag, the second was the same run as `TestALeaderThatMissedTheWestsReturnSavesNothingInTheEastAlone`. That one is unchanged, but stricter, since the simulator no longer tells a voter that its file may be old.

**Second reading** (another model): as strict for the voter, which now needs a quorum's word whatever its file says, so no file is left for the first test to tell apart. The test that is left has the same steps and assertions.

A third reader (a model) agrees. Once the flag was gone, the two scenarios differed in no step.
