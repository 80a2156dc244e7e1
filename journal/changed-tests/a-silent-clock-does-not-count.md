# A silent clock does not count

Three tests asserted [the rule that deleted live sessions](../bugs/a-dead-voters-clock-deleted-live-sessions.md).

| the test demanded | its successor demands |
|---|---|
| that a voter which died among fast clocks keeps the date ahead | that it does not: `TestADeadVotersClockEndsNoSessionEarly` |
| that a dead voter's right clock outvotes two slow ones, in the simulator | that one slow clock changes nothing, that two leave the date late and in doubt, and that it is right once the voter returns: `TestTwoSlowClocksBesideADeadVoterDelayTheDateUntilItReturns` |
| the same, of the readings alone | exactly that lateness, and the doubt: `TestTwoSlowClocksBesideOneDeadVoterLeaveTheDateLateAndInDoubt` |

A second reader (a model) found the successors as strict. The first one waits out the ten seconds after five clocks agreed, which `TestATimerThatSeemsDueWaitsForTheClocksAsTheyAreNow` now covers.
