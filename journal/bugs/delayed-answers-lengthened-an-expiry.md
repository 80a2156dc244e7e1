# Delayed answers about the time lengthened an expiry

**Found by** an independent tester (a model), by reading.

**How it showed.** In the simulator, the leader's clock was 3 ms fast and the others' answers took 8 s. Its date of expiries fell behind by that delay, with no doubt, so `PXAT` would have given that much too long a TTL.

**Cause.** An answer bounds a clock to within its round trip. A voter took its own clock if that lay between the bounds, and the earliest bound if it was at all later. A slow answer leaves the latest bound sharp, so the least skew crossed it.

**Fix.** A clock that misses the bounds by some amount puts the other within that amount of the nearer bound. So the date is never off by more than the voter's own clock is, nor by more than the round trip. The doubt now goes by the later end of that range, so a slow link beside a wrong clock gets `PXAT` refused.

**Not chosen.** Keeping the last sharp reading: there is none after a start, or on a link that stays slow. Taking the latest bound: a fast clock would then end sessions early by the whole delay of the question.

**Test.** `TestDelayedAnswersAboutTheTimeLengthenNoExpiry`, `TestDelayedAnswersAddNothingToTheErrorOfAVotersOwnClock`.
