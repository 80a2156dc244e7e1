# A restore offers empty disks to a group that it has opened

**Found by** `TestResumingARestoreKeepsWhatOpenGroupsHaveSaved`, once, in CI. The cause was then forced by cutting two voters off.

**How it showed.** A restore was interrupted after it had opened one group, which saved a write. Three of that group's voters then died. The next `restore` should have asked for them back.
It said instead that each slot needs a process, "on an empty directory if need be". An operator who did that would have been offered a new restore, without the write.
Nothing was lost unasked: that plan has another name, and says that all is lost.

**Cause.** Three voters open a group, and the other two hear of it later. Here those two were the survivors, so the group seemed closed. The plan believed a minority.

**Fix.** Once any group of an unfinished restore has begun to load, a group with no quorum may have been opened. If it lacks a process, the refusal asks for it back, whatever its survivors say.

**Cost.** None. The same cases are refused, in other words. If the disks are really gone, `status` leads to processes on empty ones, and the new plan is offered as before.

**Test.** `TestARestoreAsksForAGroupWhoseSurvivorsMissedItsOpening`.
