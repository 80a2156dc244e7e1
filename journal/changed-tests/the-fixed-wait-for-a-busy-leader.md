# The fixed wait for a busy leader
These in `sim` described adaptive rules that were [deleted on purpose](../timers.md), at a price in failover time.

- `TestABusyLeaderIsReplacedSoonAndLessSoonEachTime` allowed 30 ms beyond a wait of 70 ms. It allows the same 30 ms beyond the new wait of 140, and the doubling now begins with the second loss.
  `TestOneSettingDecidesHowSoonALeaderIsSuspected` keeps the old limit of 100 ms, with the setting at 70.
- `TestAStarvedLeaderIsNotReplaced` and `TestALeaderIsNotReplacedInTheBurstThatBeginsItsLoad` have new names and the same stalls.
- `TestAShortStallOfTheWholeMachineCausesNoElection` is weaker: its stall is 130 ms in all, and was 180. The rule that let a follower discount its own stall is gone, and a longer one now causes an election.
- `TestASlowVoterPromisesOnlyTheHighestOfTheTermsThatWait` could not gather three roll calls if the voter under test began one itself. Its surveys are now held back.
