# An empty voter of an added group asked for `recover` while the group only waited for its holders

**Found by** a second reader, who was trying to break someone else's fix.

**How it showed.** A second reader restarted an added group in the simulator, with one empty disk and with the holders of its marks down. The empty voter latched, since no resize had admitted it.
That is a call for `recover`, which goes on without the holders, though the group restarts by itself once they answer.

**Cause.** An empty directory has no note of [the grow](resize-moves-to-a-group-that-is-ahead.md), and that doubt was raised before the holders had been asked.

**Fix.** It is raised last, and not if the holders' silence is the only other doubt. Such a voter still calls no roll.

**Cost.** A group on old disks says that it is not admitted only once its holders have answered, and `resize` waits for that. An empty voter can still latch for the moment before one of the other four calls the roll.

**Test.** `sim.TestAnEmptyDiskInAnAddedGroupDoesNotLatchAWaitForItsHolders`.

**Since then** witnesses have replaced marks, and the test is `TestAnHonestRestartGoesOnByItselfWhenItsWitnessesReturn`.
