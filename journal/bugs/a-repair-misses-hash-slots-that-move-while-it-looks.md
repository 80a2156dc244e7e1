# A repair of aliases misses hash slots that move while it looks

**Found by** `TestARepairCoversTheHashSlotsThatAClosedGroupGivesAway`, once, on a crowded machine. The cause was found by reading, and then forced.

**How it showed.** After a lossy `recover` and its repair, a look-up said that a live session's alias did not exist. That alias could have been given to a second session.

**Cause.** The repair looked at the groups to see which were closed, and then read the owners of the hash slots from the witnesses. A move that ended between the two took hash slots out of the closed group,
to a target that had been open at the look. So they were not repaired. The parcel had closed the target, and the repair's last step opened it again.

**Fix.** The owners are also read before the look. A hash slot whose owner or epoch differs counts as every closed group's, both for the repair and for judging a contested alias.

**Not chosen.** Reading the owners only before the look misses a hash slot that arrives in a group which is then recovered. Repeating until both readings agree might not end during a resize.

**Cost.** One more reading of the witnesses for each repair.

**Test.** `TestARepairCoversHashSlotsThatLeaveAClosedGroupWhileItLooks`.
