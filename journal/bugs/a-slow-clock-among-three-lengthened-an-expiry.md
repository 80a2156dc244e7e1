# A slow clock among three lengthened an expiry

**Found by** an independent tester of [an earlier fix](fast-clocks-deleted-sessions-while-others-were-silent.md) (a model).

**How it showed.** Three voters started after a power cut, and one had a clock that was 120 s slow. A key with `PXAT` 3 s ahead got a TTL of 123 s, and kept it once all five clocks were right.

**Cause.** The date became a TTL by the third highest clock, which was the slowest. No choice is right there: one slow clock and two fast ones give the same three readings.

**Fix.** While half of the clocks that a voter has heard are over 5 s ahead of that date, it refuses `EXAT` and `PXAT`. With five running voters that cannot happen.
The refusal takes the path of a bad ID, so a pipeline keeps its order, a transaction is refused whole, and a repeat still gets its first reply.

**What failed.** A tester of the fix (a model) made the leader the slow one, beside two voters that had been dead for 30 s. Their old readings count as no later than its own, so it had no doubt.
It now also compares the fresh readings alone (`TestASlowClockBesideTwoVotersThatHaveLongBeenDeadPutsTheDateInDoubt`).
It takes them as they were given, since the same happened in the round trip after a leader's clock was set back (`TestAVoterWhoseClockHasJustBeenSetDoubtsItsDate`).
Another made two of three clocks slow, the leader's among them, and half of the clocks was then no test. The doubt now goes by the third lowest fresh clock, which is the most that the median of five could be (`TestTwoSlowClocksAmongThreePutTheDateInDoubt`).
A leap ahead of the leader's own clock raises it for one round trip too, since a machine that was suspended sees the same, and its readings are then all behind.

**Not chosen.** Storing the date in place of a TTL. Every command that reads or changes a TTL would need a second form, and a key whose date had passed would still be readable meanwhile.

**Cost.** Those commands fail until the clock is corrected, or another voter starts. Absolute timers store their dates, so they are late only while the clock is slow. With two voters down, one fast clock gets them refused too, since that looks like two slow ones. So do two fast clocks with one voter down.

**Test.** `TestOneSlowClockAmongThreePutsTheDateInDoubtUntilTheOthersStart`, `TestNoDateBecomesATTLWhileTheClocksAreInDoubt`.
