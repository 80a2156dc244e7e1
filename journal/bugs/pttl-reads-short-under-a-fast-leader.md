# `PTTL` read short under a leader with a fast clock

**Found by** the outside check's `overlaps-clocks`, on full cores. A model read the record and the code.

**How it showed.** Two of a group's clocks, the leader's among them, were two hours ahead. Four reads of keys with `PXAT` were 6 to 25 ms short, and the check allows 20.

**Cause.** `PTTL` went by the median date, which on such a leader is the highest upper bound of the three right clocks. That is ahead by the delay of the slowest question. The key's TTL and timer go by lower bounds, so it did not end early.

**Fix.** Every reply that has the time left, and `EXPIRE` with `GT` or `LT`, go by the date of expiries. A porter has that date in its view. Nothing that is sent or stored has a new form.

**Measured** on real processes, in a build that could offset its wall clock. Slots 0 and 1 were two hours ahead, and slot 4 was paused for 100 ms at a time. Each build had two runs of 60 reads.

| build | error of `PTTL` |
|---|---|
| before | 98 ms short to 1 ms long |
| after | 0 to 4 ms long |

`overlaps-clocks` passes too, which says less, since it met the bug only twice in 12,346 checks.

**Cost.** While [slow clocks beside a dead voter](../../docs/limits.md#slow-clocks-beside-a-dead-voter) delay an expiry, the time left includes that delay, and it falls at once when the clocks are corrected.
A key with `PXAT` still shows no more than its TTL, so there this matters only after an outage.

**Not chosen.** To go by the median while the date is in doubt would keep the bug, and by hours, when two of three running clocks are fast. `GT` and `LT` were at first not refused then, which [was wrong](gt-and-lt-went-by-a-wrong-date.md).

**Test.** `frontend.TestTimeLeftGoesByTheDateOfExpiries`, on the voter's thread and on porters, and `voter.TestASlowQuestionDoesNotPutAFastLeadersDateOfExpiriesAhead`.
Both replace an expected-to-fail test, and a second reader (a model) found them as strict.
