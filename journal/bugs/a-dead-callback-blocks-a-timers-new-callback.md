# A dead callback blocked a timer's new callback

**Found by** an independent tester of the connectors (a model).

**How it showed.** A function took over a dead one's timers, and heard nothing for ten minutes.

**Cause.** A timer's notices made one chain, whatever their URIs.

**Fix.** The chain of a notice with no subscription includes its URI.

**Cost.** Such a notice that an earlier release parked can be overtaken during the upgrade.

**Test.** `udsf.TestADeadCallbackDoesNotHoldUpATimersNextOne`.
