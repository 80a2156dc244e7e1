# Two waivers share a scenario

`TestALeaderThatMissedTheWestsReturnSavesNothingInTheEastAlone` now shares its steps with the scenario for `"async"`. It checks that the write was not saved once five seconds have passed, where it checked throughout.

**Second reading** (another model): as strict. The write gets one answer, and the flag keeps it.
