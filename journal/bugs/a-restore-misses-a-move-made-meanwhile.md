# A restore leaves old sessions in a group that a colleague has just added

**Found by** the outside review of `6876a3c`.

**How it showed.** A grow from another folder ran while `restore --confirm` read the backup. The restore reported success, and the new group went on serving 6 of 30 old sessions.

**Cause.** The record of moves was gathered once, before the backup was read.

**Fix.** The command gathers it again after the reading, and once more when every group is closed. It stops if the map has changed, or if a voter has other files than its folder.
A voter gets the files that list a new group before it gives that group anything, so the last check cannot miss one.

**Cost.** The plan hears every group twice. A restore is refused while a voter has other groups, addresses or keys for routes than the folder.

**Test.** `TestARestoreNoticesAGrowFromAnotherFolder`.

**A second reader** read the fix and ran the original case again, which no longer shows the bug.
