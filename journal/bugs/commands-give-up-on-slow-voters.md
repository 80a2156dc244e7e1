# Commands give up on voters that are only slow

**Found by** [injected trouble](../crowded-tests.md#a-second-hunt).

**How it showed.** On a crowded machine `host remove` and `rebalance` refused a group as not whole, and commands on sites never got a look in which enough voters answered.

**Cause.** A voter had two seconds to answer, and a check was repeated for five, whatever `--timeout` said. Nine loops each had their own copy of that rule.

**Fix.** One `admin.Wait` bounds them all. A voter shows that it is alive and slow if it answers after half its time, or if it accepts a connection and stays silent while its group hears it.
That doubles the time for the next questions, up to half of `--timeout`. It also renews the five seconds, up to `--timeout`, as does a voter that is catching up.

**Not chosen.** Waiting until `--timeout` for every silent voter. An operator would then sit for ten minutes before being told that a host is dead.

**Cost.** A voter that freezes just before a look is still heard in it, so the next look takes four seconds for two.

**Test.** `TestACommandWaitsForASlowVoterAndNotForAFrozenOne`.
