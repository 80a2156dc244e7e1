# A move out of a recovered group waits until its target is upgraded

**Found by** a developer or a reviewer, during the work on a related bug. No closer record was kept.

**How it showed.** Two moves were frozen while their target was down. The source had a `recover` that could not rule a loss out, and the target came back at feature level 3. It refused both parcels, and nobody served their hash slots.

**Cause.** A parcel carries the news that [its source is closed to aliases](lossy-recover-breaks-aliases.md), which needs level 4.

**Why it is open.** Each way round the wait gives a wrong answer, so the move waits. That loses nothing, and `status` gives the reason. These were reasoned through, and not built:

- Sending the parcel without the news lets the target answer look-ups that may be wrong. A voter at level 3 has no way to refuse only those.
- Repairing the aliases first would change the frozen records, and the target may have installed an earlier copy of them already.
- Cancelling the move needs the target's promise never to install a late batch. A log at level 3 has no entry for that, and without it there could be two owners.

**Cost.** Nothing was changed. The wait is itself a cost of closing a recovered group to aliases.

**Test.** `TestOpenBugAMoveOutOfARecoveredGroupWaitsForItsTargetsUpgrade`.

**Closed** since [every group has level 4](../no-older-builds.md), and no recover runs beside a voter that lacks it. Test: `TestAnUpgradeThatSkipsAReleaseStopsAtItsFirstVoterAndChangesNothing`.
