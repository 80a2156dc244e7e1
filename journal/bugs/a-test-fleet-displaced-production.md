# A test fleet displaced production, and served without its writes

**Found by** an independent reader of the documents (a model). It was then shown on the real programs.

**How it showed.** A fleet's volumes and credentials were copied, witnesses included, and recovered in a network of their own. The networks were joined, the witnesses' first. All of production's voters stepped down, and 20 of 20 saved keys were reported absent.

**Cause.** An era that is written off latches both sides if it can still get a receipt. But a witness that was written off simply gave way. Its groups then got no receipts, took themselves for fenced, and gave way too.

**Fix.** A witness that has records and still has a quorum reports the fork as a data group does. Both witnesses latch, so neither fleet serves until an operator has chosen. The same run now gets only refusals. Production's data voters may still step down, with their disks untouched, so stop the test fleet before `recover`.

**What failed.** Latching any witness that is written off beside a quorum. One with no records has nothing to lose, and three scenarios rightly expect it to give way.

**Cost.** If three voters of a witness were named as dead and were only paused, it can latch when they wake. Production still stops when it meets such a test fleet, since both have the operator's word.

**Test.** `TestAWitnessThatServesLatchesWhenItMeetsARecoveredCopyOfItself`.
