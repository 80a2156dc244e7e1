# After a lossy recovery, a Nudsf subscription missed its record's deletion

**Found by** an independent tester (a model), on real processes.

**How it showed.** The group with a record and the storage's settings went back to before the first subscription, which was in another group. The record's later deletion was not notified, and no loss was counted for it.

**Cause.** The feed was opened again, and that acknowledges the gap with which a new consumer begins. So no new `Gap` was drawn, and the subscription kept a version of the record that had been lost. The deletion's was older.

**Fix.** A feed that opens while subscriptions exist draws a new `Gap`, in the write that opens it. To draw one at every opening would outdate the first subscription's versions at once.

**Cost.** None.

**Test.** `udsf.TestASubscriptionThatOutlivesTheOpeningOfItsFeedHearsOfADeletion`.
