# The Go client stopped failing over, and its calls hung without limit

**Found by** the outside review of `6876a3c`.

**How it showed.** A client followed `Placements`, and its leader froze while it had no call in progress. It never turned to the new leader, and a `Get` was still waiting after 130 s.

**Cause.** The watchdog rests while no call is in progress, and only a new call that found itself alone woke it. A question for the map that was abandoned in flight raised the count without that, so no later call was alone.

**Fix.** The one function that raises the count wakes the watchdog whenever the count leaves zero.

**Cost.** None.

**Test.** `client.TestAnAbandonedQuestionWakesTheWatchdog`.

**A second reader** read the change and found no gap. The original case no longer shows.
