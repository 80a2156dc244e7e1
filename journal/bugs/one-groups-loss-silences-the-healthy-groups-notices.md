# One group's loss silenced the healthy groups' notices

**Found by** an independent tester of the connectors (a model).

**How it showed.** The group with the settings lost its disks. 31 to 81 changes in the other group had no notice, and at most one was counted.

**Cause.** The new settings named a new, closed feed, so the old one's events were never read.

**Fix.** [The copies of the settings](one-groups-loss-hides-the-other-groups-records-from-searches.md) have the feed's name before it opens. Settings that are made from one keep that feed, or retire it if no subscription is left, and a loss is counted.

**Test.** `udsf.TestTheFeedOfChangesOutlastsTheGroupOfTheSettings`.
