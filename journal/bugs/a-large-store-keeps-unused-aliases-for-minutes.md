# A large store kept unused aliases for minutes

**Found by** an independent tester (a model).

**How it showed.** Beside 200,000 lasting aliases, 200 sessions a second came and went. None of their reservations had been freed after 90 s, where the manual says "usually in ten seconds".

**Cause.** A sweep waited until a quarter of all reservations were unused, or their number stopped changing. It then rested for 5 ms for each one in use.

**Fix.** A leader also sweeps whenever any are unused and it has rested, for 50 µs for each reservation in use, and at least 4 s. So a group of 100,000 is swept every five seconds or so.
With more than 16 groups it still waits until each new connection would free 128, as the manual says.

**Not chosen.** The sessions' groups could list the aliases that they have dropped, which needs no scan. But a writer that crashed, or a new leader, would still need one.

**Cost.** While any reservation is unused, a group makes up to 20,000 checks a second, which take no round. That is [about 2% of a core](../a-leaders-front-end.md#the-sweeper).
Freeing takes the same work as before, but it is now spread out. So a short benchmark on a large store of up to 16 groups now includes it, where it used to end before the first sweep.
A group with a million reservations is swept only every 50 s.

**Test.** `sweeper.TestWorkFollowsWhatThereIsToFree`.
