# After the clock stepped back, every call with a dated deadline failed

**Found by** an independent tester (a model).

**How it showed.** The wall clock was set back by 5 s. From then on, every call whose deadline was a time of day less than 5 s ahead got `TRYAGAIN late` until its context ended, through a new client too.

**Cause.** Such a deadline has no monotonic reading, so the client compared it with the wall time at which the process began, and told the leader a time that was 5 s early.

**Fix.** It is compared with the present wall time. The cost is one reading of the clock for each such call.

**Test.** `client.TestADeadlineThatIsATimeOfDayGoesByThePresentWallClock`.
