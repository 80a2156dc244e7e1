# A dead voter's clock deleted live sessions

**Found by** an independent tester (a model), who tried a documented limit on real processes.

**How it showed.** Three clocks were two hours fast, and one of those voters died. Twenty sessions that were made ten seconds later, to expire in an hour, were deleted at once, though two of the four live clocks were right.
The same tester found the opposite too: with a dead voter whose clock was right, a slow leader and one slow follower stopped absolute timers, which the manual said they could not.

**Cause.** A silent voter's last answer went on counting, so that it could outvote two slow clocks.

**The choice.** Take two runs. In one, all five clocks are right, a voter dies, and two clocks are set back an hour. In the other, all five are an hour fast, a voter dies, and two are corrected.
Every voter sees the same in both, apart from a constant. A timer that is on time in the first is an hour early in the second.

| option | result |
|---|---|
| count a silent clock only if all five had agreed with it | both of the tester's scripts would pass, but the second run still deletes sessions with two wrong clocks |
| **count only clocks that answer** | chosen. Both runs are late, which loses nothing |

**Fix.** While three clocks answer, a silent one does not count. A voter also asks every 250 ms while any clock that answers is behind its own, so a dead or corrected clock stops counting within half a second.
A tester of that (a model) had all five agree, and then killed one and corrected two. Until the next comparison, up to ten seconds later, new sessions were still deleted. So a leader now asks every 250 ms while a timer is due within three seconds, and logs a date only on three such answers.
A timer that is due at once holds the rounds for that round trip, and at most 250 ms, so that no read overtakes it. `TestATimerThatSeemsDueWaitsForTheClocksAsTheyAreNow` shows that.

That tester also saw `status` name the two right clocks of four. The witnesses' clocks now settle such a tie (`TestTheWitnessesShowWhichTwoOfFourClocksAreWrong`).

**Cost.** Two slow clocks delay absolute timers while one voter is down, and so does one while two are down. The second script so assumes the other choice: its copy demands that the timer is not early, and fires once the dead voter returns.

**Tests.** `TestADeadVotersClockEndsNoSessionEarly`, `TestTwoSlowClocksBesideADeadVoterDelayTheDateUntilItReturns`, and `spec/clocks.pml`, whose storm fails with `SILENT_COUNTS`. Three tests [asserted the old rule](../changed-tests/a-silent-clock-does-not-count.md).
