# Plans kept a slow voter out

**Found by** seed 553001979 of `TestRandomMovesInTwoSites`, for which the simulated operator was first blamed.

**How it showed.** Four voters served, and the fifth restarted on a disk that took 17 s to read. An operator asked for a plan again and again, and that voter stayed out for 344 s. In a script it took 215 s, and 73 s with no operator.

**Cause.** A voter that had a leader answered its own survey at once, but had by then sent it to all. A claimant reads its whole log for each.

**Fix.** A voter that has a leader says that the group serves, and begins no survey.

**Left.** In a group with no leader each plan must read the logs, so plans in a loop still delay a slow voter. Two plans for different sides at once still refuse each other as busy, and the command tries again.

**Test.** `TestPlansForAServingGroupDoNotKeepOutAVoterThatReadsSlowly`.
