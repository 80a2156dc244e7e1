# A leader's fast clock deleted live sessions

**Found by** an independent tester of suspected bugs (a model).

**How it showed.** One voter's clock was two hours ahead, and it led for two seconds. All 20 sessions with `AT ... EXPIRE`, and a key with `PXAT`, were gone an hour early.

**Cause.** Absolute timers, the conversion of `EXAT` and `PXAT`, the births of IDs and a founding's fences each trusted one machine's clock.

**Fix.** Every member or promiser asks the other slots for the time. Each answer bounds that clock within a round trip. The date is the process's own, moved to the nearest value that the median could have. So with correct clocks nothing changes.

**Not chosen.** A time in each heartbeat's reply, with no echo: after a pause, old replies would put the date behind, and good IDs would be refused. The third highest clock: with two voters down, one slow clock would stop every dated write.

**What failed.** A tester of the fix (a model) set all five clocks ahead, and corrected the leader's first. For ten seconds its old readings overruled it, and new keys were deleted.
A voter that is overruled now asks four times a second (`TestClocksThatHaveBeenCorrectedOverruleNobody`). And two fast clocks among four won the tie, which now goes to the earlier date.
A jump of the leader's monotonic clock carried all its readings along. They now expire, and none that is older than a jump can move the date ahead. Only the tester's script covers that.

**Cost.** One more kind of message, which earlier builds drop: 40 in ten seconds for each group. Reading the date sorts five numbers twice, once for each batch of input that has a dated ID.

**Test.** `TestAMinorityOfWrongClocksDecidesNoDate`.
