# A touched session ended an hour before the TTL that it showed

**Found by** an independent tester (a model).

**How it showed.** A session had a timer with `EXPIRE`, three seconds ahead. After `SESSION.TOUCH`, both `SESSION.GET` and `PTTL` gave an hour, and three seconds later it was gone.

**Cause.** Reads showed only the TTL.

**Fix.** Every reply that has the time left gives the sooner of the TTL and such timers, by the group's date.

**Not chosen.** A touch could cancel the timer. But the manual says that it does not, and a program may use the timer as a limit that no touch extends.

**Cost.** One search of a session's labels for each read. Nothing logged or stored changes.

**Test.** `frontend.TestReadsShowTheSoonerOfATTLAndAnExpiringTimer`.
