# A write with many labels would stop older followers

**Found by** [a review of searches and events](../runs/searches-and-events.md), by reading.

**How it showed.** During an upgrade, a new leader would log an update with 65 `TAG` or `UNTAG` labels at feature level 4. A follower of `939c3e24` refuses such an entry, and so could not get past it. This was not run on a mixed fleet.

**Cause.** The limit on one write's labels rose from 64 to 160, and only `ADDTAG` asked for level 5.

**Fix.** More than 64 labels ask for it too.

**Test.** `TestAWriteWithManyLabelsWaitsForTheUpgrade`.
