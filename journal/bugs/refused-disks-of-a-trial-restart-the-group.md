# The disks of a trial restart the group, though they have all been refused

**Found by** a second reader, who was trying to break someone else's fix.

**How it showed.** A second reader tried this in the simulator against [the stored refusal](refused-copies-restart-the-group.md). Snapshots of a group's disks were started apart, and held a roll call or were recovered there.
They were then started beside the serving group, and all five were refused. When the originals stopped, the refused processes held a roll call among themselves, without the writes that the group had saved since.

**Cause.** A refusal was stored as an era and a count, and any roster with a later one lifted it. The trial's own roll call had given it a later era, or the same one.

**Fix.** A ruling also names the last entry that the leader has applied, with its founding, and the claimant stores that. Only a log that holds this entry can vouch for the refused storage.
An operator's founding writes the entry off only if it comes after the refusal, so the claimant also stores the era that its own log had then.
If some slot holds the history that refused a log, the refused log is outvoted, and no plan of `recover` prefers it.

A first version passed over a refused log only when it was the best. With two eras of one number, the other four then outvoted the one original. All such logs are now ruled out before the sides are counted.

**Cost.** One more field in rulings, and two in a stored refusal, which older builds ignore. After a `recover` beside three voters that were wrongly named as dead, their leader may refuse a disk of the new era.
If the group loses its majority before that disk is seated again, it latches, and a plan prefers their log to the refused ones.

**A second reader** found that [one deposed leader could do the same](a-deposed-leader-condemns-recovered-disks.md), which is fixed.

**Tests.** `TestRefusedDisksOfATrialDoNotRestartTheGroup`, `TestRefusedDisksOfAnEarlierTrialDoNotLatchTheGroup` and `TestRefusedCopiesThatAnOperatorRecoversRestartByThemselves`.
