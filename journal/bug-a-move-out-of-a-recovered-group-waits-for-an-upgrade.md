# A move out of a recovered group waits until its target is upgraded

**How it showed.** Two moves were frozen while their target was down. The source had a `recover` that could not rule a loss out, and the target came back at feature level 3. It refused both parcels, and nobody served their hash slots.

**Cause.** A parcel carries the news that [its source is closed to aliases](bug-lossy-recover-breaks-aliases.md), which needs level 4.

**Why it is open.** Without that news the target would answer look-ups that may be wrong, and a frozen move cannot be cancelled. Waiting loses nothing, and `status` gives the reason. No fix was tried.

**Test.** `TestOpenBugAMoveOutOfARecoveredGroupWaitsForItsTargetsUpgrade`.
