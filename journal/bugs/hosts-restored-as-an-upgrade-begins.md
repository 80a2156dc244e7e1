# Hosts that were restored as an upgrade began lost writes unnoticed

**Found by** the author of enrolment, who left it open.

**How it showed.** The first upgraded voter led, while an old one lagged. The other four hosts were restored whole, and five voters of `939c3e24` restarted the group without the new leader's writes.
[The journal](../enrolment.md#the-window-that-is-left) has the details.

**Cause.** The old voters ran with `unmarked_writes = "refuse"`, and so took the absence of a mark for the absence of a write. A new leader ignored that setting.

**Fix.** A new leader obeys it. In a group without records, it begins no round unless the setting is `"allow"`, or all five voters run this release. It hands over to an old voter, and declines to lead again.
`muster upgrade` sets `"allow"` only once it has seen every voter of the fleet either run this release, or restart with `roll_call = "manual"`.

An old automatic roll call needs a promise in all five slots. So once a write has been answered without a mark, any one host that is not restored prevents it, whatever its log has.
If all five go back to the old release, nothing of this one is left to object. The manual says to delete those snapshots.

**A second path** was found by reading the old code. A deposed old leader answers the writes that it held as soon as its successor's commit index covers them, since an old successor would have marked them first.
A new leader now sends what an old one does while its marks are late: a marked index of zero. The deposed leader then says `UNKNOWN`.

| option | why not |
|---|---|
| The command refuses an installed binary, and nothing else | A voter that crashes or is swapped by hand asks no command |
| A new voter takes no seat until the old ones are held | Three such restarts would leave no quorum |
| A new voter never campaigns | If the old voters lag, nobody can be elected to bring them up to date |
| A new leader waits until every old log shows its seat | With `superseded_storage = "rebuild"` it takes two seats. It also leaves old leaders unsafe, since in a fleet of many hosts `"allow"` is due before some groups have had any restart |

**Cost.** Each host restarts twice. The command refuses a fleet on which the new binary is already installed, since writes would stop from the fourth host's restart to the fifth's. It names `muster restart` for whoever accepts that.
A hand swap has the same pause, where a new leader used to serve. If the last old voter is dead, the pause lasts until its slot has a new one.
The wait for the old voters' logs, and the rule for a late `"allow"`, are deleted.

A voter that is held at level 4 looks old in the roster. Five of those would have waited for each other, so each tells the others what it is.

**Test.** `TestAnUpgradedLeaderSavesNothingThatFourRestoredHostsCouldLose`, `TestAnUpgradedLeaderSavesNothingThatThreeCouldLoseIfSupersededStorageIsRebuilt`, two mutants, and on the real old binary `TestNoWriteIsSavedWithoutAMarkBesideOldVotersThatMayCallTheRoll`.

**Obsolete.** No voter [runs beside one of that release](../one-release-back.md) any more.
