# An old confirmation of a restore empties a fleet, with no plan

**Found by** the outside review of `6876a3c`.

**How it showed.** In two ways, each of which lost all of 20 later writes. A restore that was planned while every group was latched could be confirmed again in the next outage.
And a `restore.json` that a killed command had left behind let its old `--confirm` empty a fleet that a colleague had restored since; `resize` and `move` even advised that.

**Cause.** The plan's name said nothing of a group that reported no roster. A record that could not be resumed still lent its name to a new restore.

**Fix.** The name covers each group's *stamp*: the founding of its era, and its five boot keys if no quorum runs in that. No stamp comes back after a roll call.
The record keeps the stamps and the map. Its name is kept only if some group is closed for it, and every other still has its stamp. `resize` and `move` delete a record once every group serves.
A restore that is under way stops at a group which another operator has founded since its plan.
The plan of a `recover` for a group that serves had the same fault, since two rollbacks to the same disks list the same losses. It now covers the stamp too.

**Cost.** A plan must be made again if a group has lost its majority in between, or if the command died before it had closed any group. `restore.json` has two more fields, which an older build ignores.

**Tests.** `TestARestoresConfirmationIsNoGoodInTheNextOutage`, `TestTheRecordOfAnOvertakenRestoreConfirmsNothing`, `TestARestoreThatIsUnderWayDoesNotEmptyWhatAColleagueHasRestored` and `TestTheConfirmationForAServingGroupIsNoGoodAfterTheNextRollback`.

**A second reader** ran the original cases again, and killed restores at two stages, with and without a power cut. [Each finished, or asked for a new plan.](../runs/recover-restore-move-backup.md)
