# Late answers made a `recover` wait for minutes

**Found by** an independent tester of the simulator's random runs (a model).

**How it showed.** After a long latch, a `recover` named a process that had just died. The two that promised waited for over 100 s, and no other roll call could start.

**Cause.** Each survey that gets a late answer doubles the waits of surveys and roll calls, until there is a leader.

**Fix.** A promise to a deserted roll call gets the undoubled time. An operator's survey waits ten seconds for a silent slot, besides the time for disks that are known to be slow.

**Cost.** None known. The waits of automatic attempts still have no ceiling, since with one a slow enough group would never restart.

**Test.** `TestLateAnswersEarnADesertedRollCallNoTime` and `TestLateAnswersDoNotKeepAnOperatorWaitingForADeadSlot`.
