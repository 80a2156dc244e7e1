# A raised `suspect_after_ms` let a repeat be applied twice

**Found by** the outside review of `6876a3c`.

**How it showed.** With `suspect_after_ms = 2000` and a window of 30 s, all five voters stopped for 40 s. A repeat that had waited for them was applied again.

**Cause.** A leader's stall counted as log time for up to one round's timeout, which that setting raises to 43 s. A request's wait in the queue grew with it too, and with slow disks.

**Fix.** Both bounds are now constants of the protocol: 3 s for a stall, and 10 s for a write to join a round. An idle leader takes a turn every 1.5 s at least, so that its sleep is not taken for a stall.

**Cost.** With the longest timeouts, a write that waits for over 10 s gets `TRYAGAIN` where it could have waited for 14. There is none with the default timeouts and healthy disks.

**Tests.** `sim.TestNoTimeoutLetsAStallOfTheGroupUseUpTheWindow`, `sim.TestLogTimeKeepsPaceUnderTheLongestTimeouts` and `voter.TestAWriteThatHasWaitedLongJoinsNoRoundWhateverTheTimeouts`.

**A second reader** froze a real group for 80 s with a window of 30 s and a repeat in the leader's socket, waking the followers first. The write was applied once. That run had the default timeouts.
