# A group of an unfinished grow latches on its own disks if no host has noted it (open)

**How it shows.** A resize has formed a group and has not ended, so the bundle does not list that group as formed. Its five hosts lose power, and come back with no note of it in `served/`.
The group latches, though each voter is on its own storage. Older builds write no such note, so this happens if the power cut is also the upgrade. One host's note is enough for the group to restart by itself.

**Cause.** It is the price of the rule that keeps [an added group from serving old sessions](bug-resize-moves-to-a-group-that-is-ahead.md).

**Why it is open.** The voters have the same evidence in both cases: storage of a group that neither the bundle nor the host knows to have been formed. Excusing storage that an older build wrote would bring the wrong answers back for that storage, so the group waits.
Publishing earlier in a resize would not help, since the older build runs that resize. These were reasoned through, and not built.

**What is not affected.** A fleet that 6876a3c had grown from two groups to three restarted by itself, both when a power cut was its upgrade and when one followed `muster upgrade`.
With this build throughout, the power was cut at four moments of a grow. No group latched, and running `resize` again finished it.

**Test.** `TestOpenBugAGroupOfAnUnfinishedGrowLatchesIfNoHostHasNotedIt`.
