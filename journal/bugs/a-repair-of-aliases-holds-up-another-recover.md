# A repair of aliases keeps another group from being recovered

**Found by** the audit.

**How it showed.** In [the audit](../runs/promises.md#bugs-that-the-runs-found), group 0 latched while the `recover` of group 1 was repairing aliases. Eight attempts to recover group 0 were refused, until the first command was killed after 60 s. Its `--timeout` was 15 s.

**Cause.** The repair needs every group, and waited for the latched one with the lock that its `recover` needs. Only the Go client's own limit on a call would have ended that wait.

**Fix.** The repair has a lock of its own, `lock.repair`, and gives up the other before it waits for anything.

- That lock lets other recovers in. It keeps out new moves, as before, and other repairs, since two could each take an alias from a different one of its carriers. `recover --aliases` had taken no lock, and now takes this one.
- A second repair waits for as long as the first makes progress. It then covers every group that is still closed, so it also finishes a first one that has failed.
- A repair ends after `--timeout` with no progress. It ends sooner if a group that it needs is down and another command, such as `restore` or `host remove --gone`, wants the folder.

**Twins.** `recover` also kept the lock for up to ten seconds while it waited for the holders of its marks, which may be the latched group. That wait now comes last, with no lock.
By reading, the waits of `move`, `resize`, `rebalance` and `host remove` give way already, those of `restore` end at its `--timeout`, and `backup`, `restart` and `upgrade` do not exclude a `recover`. `rotate routes` waits ten seconds at most for marks.

**Cost.** `move`, `resize` and the like are now refused during `recover --aliases` too. A group below feature level 4 keeps no note that it awaits a repair, so if its repair fails, only the command that it prints makes that up.

**Tests.** `TestAGroupIsRecoveredWhileAnothersRepairOfAliasesWaitsForIt`, `TestARepairOfAliasesThatMakesNoProgressEndsAtTheTimeout`, `TestARepairOfAliasesThatWaitsForADeadGroupGivesWay` and `fleet.TestARepairOfAliasesExcludesMovesAndRepairsButNoRecover`.

**A second reader** recovered a second group from old disks during a repair, and found that [the repair then took a live session's alias](a-repair-takes-a-live-sessions-alias.md).
