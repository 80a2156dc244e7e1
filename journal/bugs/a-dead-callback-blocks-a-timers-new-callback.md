# A dead callback blocked a timer's new callback

**Found by** an independent tester of the connectors (a model).

**How it showed.** A function took over a dead one's timers, and heard nothing for ten minutes.

**Cause.** A timer's notices made one chain, whatever their URIs.

**Fix.** A parked notice with no subscription has a tag for its URI, and a retry takes each URI's part of a chain by itself.

**What failed.** The first fix put the URI in the chain's name. An independent tester of the fixes (a model) upgraded a gateway that had parked notices. New ones overtook them from another chain, so a receiver took 30 to 46 first deliveries for repeats, and no loss was counted. The name is now the same in all releases.

**Cost.** While the dead callback has parked notices, the new one's wait for the lane's next retry: a second, or up to six if a callback hangs. A chain is not split while it has a notice that an earlier release parked.

**Test.** `udsf.TestADeadCallbackDoesNotHoldUpATimersNextOne` and `udsf.TestATimersNoticeWaitsForOneThatAnEarlierReleaseParked`.
