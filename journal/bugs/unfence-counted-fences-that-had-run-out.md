# `OWNER.UNFENCE` counted fences that had run out

**Found by** [a review of searches and events](../runs/searches-and-events.md), by reading and then with redis-cli.

**How it showed.** `OWNER.FENCES` listed nothing, and `OWNER.UNFENCE` then said that it had lifted one.

**Cause.** Such fences stay in the store until the next is added.

**Fix.** They are removed before the count.

**Test.** `TestAFenceThatHasRunOutIsNotCountedAsLifted`.
