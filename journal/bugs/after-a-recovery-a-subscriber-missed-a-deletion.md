# After a lossy recovery, a Nudsf subscriber was not told of a deletion

**Found by** an independent tester (a model), on real processes.

**How it showed.** A subscription named records whose group was then rolled back. One was later deleted and one expired. The subscriber heard of neither, and no loss was counted.

**Cause.** A subscription ignores events up to the version that each record had when it was named. A deletion's event has the version that was deleted, which the rollback had made older than that.

**Fix.** A gateway draws a new mark in the storage's settings before it passes a gap in the feed, and every loss leaves a gap. A subscription with an older mark hears of all its records' events.

| option | why not |
|---|---|
| Compare the event's serial | Serials run ahead of versions, so a new subscription would hear of an earlier record's deletion |
| Have each new subscription wait for pending deletions | The commonest kind of subscription would fail whenever the gateways are behind |

**Cost.** One more read for each write of a subscription. One that is made just before a gap may hear of a change from just before it. A gateway of release 7 ignores the mark, and drops it when it writes the settings.

**Test.** `udsf.TestASubscriptionThatOutlivesItsRecordsVersionHearsOfTheDeletion`.
