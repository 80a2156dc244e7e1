# Running beside only the last release

**Problem.** A serving fleet of `939c3e24` could be taken to witnesses without a stop. That took a window in which old voters restarted groups by marks which new voters did not make,
so the protocol had rules for it in rounds, Raft's messages, surveys and the status. Two lost writes stayed open in it. `upgrade --files-only waive` could not check that the old voters had been held,
since they cannot report that setting, and nothing noticed a disk that was restored in mid-upgrade. About thirty more places asked whether a peer offered level 5 or 6.

| option | result |
|---|---|
| check the hold in some other way | there is none without a bundle |
| delete that upgrade, and go on accepting peers of levels 4 and 5 | unsafe: a new leader would answer beside a voter that restarts the group by marks |
| refuse peers below level 6, and go on raising a log unasked only to level 4 | two floors. A leader of `edbca18c` at level 4 may still admit an old voter, beside which this build would then lead |
| **one floor, level 6, for peers and for the log** | chosen |

With one floor, the first entry that this build leads with shuts out every older build, and a migrated fleet has the fixes of level 6 at once. `edbca18c` reads all of it, so the way back to that release stays open.
A founding that raises a log from below level 5 must still be stored as a snapshot, so that test now uses the level from before the rise.

`migrate` is now the only command that adds witnesses, and it never restarts a group without them. Enrolment in service stays, for a fleet that `edbca18c` has left in mid-upgrade.
So do the old marks, `unmarked_writes` as evidence, and every comparison in `store/session`, which replays old logs. So does the refusal of an old `recover`'s order that would let the wrong log win: without it, that command loses writes.

**Found on the way.** `recover` ordered level 5 and `restore` none, and a loss then raised the log to 6. With a level 7, a group that began from empty disks would have fallen behind its fleet. Both now order the fleet's level.

**Cost.** A fleet of `85a9e87a` or `939c3e24` stops once, or passes through `edbca18c`. The simulator can no longer make a log below level 6, so only tests of real releases cover those.

**Tests.** `TestAnUpgradeThatSkipsAReleaseStopsAtItsFirstVoterAndChangesNothing`, `TestWhatEachReleaseHasStoredOpensWhole`, `TestMixedBuildsServeUnderLoad`, `TestAGroupThatIsRecoveredFromEmptyDisksHasItsFleetsLevel`, and [those that changed](changed-tests/no-voter-below-level-6.md).
