# Consumers were not told of the events that a restore or a recovery lost

**Found by** independent testers of backups and of the Go client (a model).

**How it showed.** `missed` was 0 though unread events were gone: for every consumer of expiries, for one that subscribed again after a recovery on empty disks, and for one that a parcel brought back.

**Cause.** Only the selective feeds that had survived got a gap. The store kept no note of the loss.

**Fix.** A restore and a lossy recovery both number the store, and raise it to feature level 6 if all five voters have that. A numbered store gives a gap to each consumer that it has or gains. In the shared feed of expiries a gap is a record for one consumer, since a cursor below the feed's start cannot be given to a newcomer while others have events there.

**Cost.** A consumer that really is new also begins with `missed` at 1 in such a group, for good. The Nudsf gateway makes a new consumer for each first subscription, and so skips that gap (`udsf.TestAFirstSubscriptionReportsNoLossForAnEarlierRestore`). A time limit would have left one that returns late untold. Such a founding closes the way back to level 5. One case remains: a consumer whose subscription was lost, and that stays away until the group has been emptied by a shrink, is not told.

**What failed.** A gap counted as an unacknowledged expiry. A second tester (a model) found that after a restore, a consumer that was not running held up a shrink, though no session had expired. Ignoring gaps would have lost the news of a recovery of that group alone. So they now leave in the group's last parcel, as an item that needs level 6 of the target.

**Test.** `session.TestEveryConsumerThatMayHaveLostEventsIsToldOnce`, `session.TestAGapLeavesWithAGroupsLastHashSlots`.
