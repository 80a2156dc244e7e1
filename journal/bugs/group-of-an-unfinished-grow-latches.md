# A group of an unfinished grow latches on its own disks if no host has noted it

**Found by** a developer or a reviewer, during the work on a related bug. No closer record was kept.

**How it showed.** An older build's resize had formed a group and had not ended, so the bundle did not list that group as formed. Its five hosts lost power, and came back with this build, and with no note of it in `served/`.
The group latched, though each voter was on its own storage.

**Cause.** The rule that keeps [an added group from serving old sessions](resize-moves-to-a-group-that-is-ahead.md) rested on the absence of a record, and older builds keep none.

**Fix.** It now rests on a name that the grow itself writes. A grow that an older build began has none, and its groups restart by themselves. `resize` also writes none if only older builds serve, since those would not note it.

**Cost.** A grow without a name has only the checks that the command makes. `resize --files-only` cannot see the voters, and always writes a name, so use the command of the build that the pods run, or [the group can latch](added-group-latches-after-an-upgrade.md).

**Test.** `TestAGroupOfAnUnfinishedGrowRestartsByItself`.
