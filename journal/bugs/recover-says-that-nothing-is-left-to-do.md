# `recover` says that a group needs no recovery, when something is still to be done

**Found by** a developer or a reviewer, during the work on a related bug. No closer record was kept.

**How it showed.** A `recover` that could lose writes was killed once its group served. Run again, it said only that the group "needs no recovery", while commands on aliases stayed refused.
It said the same of a group that lacked hash slots whose only copy was in another, though `status` and `move --finish` had sent the operator to that very command. If the other group was retired, no message led anywhere.

**Cause.** The repair of aliases and the keeping of old copies were both added after that message.

**Fix.** The message goes on with the next step: `recover --aliases`, `move --finish`, the `recover` of the group that has the copy, or the `resize` that brings that group back into service.

**Cost.** None.

**Tests.** `TestARecoverThatIsRunAgainSaysThatAliasesAreStillClosed` and `TestRecoverSendsOnTheOnlyCopyOfHashSlotsThatMovedTwice`. The advice for a retired group was followed by hand, and kept every session.
