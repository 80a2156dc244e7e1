# `EXPIRED.UNSUBSCRIBE` with a used ID said that there was no such consumer

**Found by** the outside review of `6876a3c`.

**How it showed.** Under an ID that another write had used, it got 0 in place of `ERR`. The consumer stayed, and went on holding events.

**Cause.** Its reply ignored every status but one.

**Fix.** It reports any failure, as the other writes do.

**Cost.** None.

**Test.** `frontend.TestAnUnsubscribeUnderAUsedIDIsRefused`.

**A second reader** read the change and found no gap. The original case no longer shows.
