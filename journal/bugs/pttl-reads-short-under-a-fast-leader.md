# `PTTL` reads short under a leader with a fast clock (open)

**Found by** the outside check's `overlaps-clocks`, on full cores. A model read the record and the code.

**How it showed.** Two of a group's clocks, the leader's among them, were two hours ahead. Four reads of keys with `PXAT` were 6 to 25 ms short, and the check allows 20.

**Cause.** `PTTL` goes by the median date, which on such a leader is the highest upper bound of the three right clocks. That is ahead by the delay of the slowest question. The key's TTL and timer go by lower bounds, so it does not end early.

**Not tried.** `PTTL`, and `EXPIRE` with `GT` or `LT`, could go by the date of expiries. They would then read long while that is in doubt. No time was left to build and test it.

**Test.** `voter.TestOpenBugAFastLeadersDateIsAheadByItsSlowestQuestion`.
