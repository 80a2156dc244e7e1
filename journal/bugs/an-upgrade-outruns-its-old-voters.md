# An upgrade did not wait for lagging voters, and its advice could go in a circle

**Found by** the author of enrolment, and by a trial.

**How it could show.** With the new binary installed first, two old voters lag while three hosts are upgraded. Those hosts are then restored whole, and five old voters restart the group on stale marks. This was argued, and not reproduced. By default it turns out to take [one laggard and four hosts](../enrolment.md#the-window-that-is-left).

**Cause.** The restored disks are superseded, which stops that roll call only if some log shows it. The command took a voter that serves for one that has caught up.

**Fix.** It waits for those voters' logs before each host. That left a window, and [another rule](hosts-restored-as-an-upgrade-begins.md) has replaced the wait and its test.

**Also,** if a grow by the last release had been killed before it formed its groups, `upgrade` named `status`, that named `form`, and the old voters called its order unsigned. `upgrade` now says to finish with the old `muster`.

**Test.** `TestThreeUpgradedHostsThatAreRestoredWholeDoNotRestartTheirGroups`, `TestAnUpgradeSaysHowToFinishAGrowOfTheLastRelease`.

**Obsolete.** No voter [runs beside one of that release](../one-release-back.md) any more.
