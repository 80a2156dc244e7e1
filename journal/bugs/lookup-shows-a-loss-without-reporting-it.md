# A look-up showed that a session was lost, without ErrLost

**Found by** the outside review of `6876a3c`.

**How it showed.** A group lost a client's session, and the sweeper freed its alias in another group. `Lookup` returned `ErrNotFound`.

**Cause.** A loss was looked for only by a call to the group that had it, and the alias's group had answered alone.

**Fix.** Before it returns `ErrNotFound`, `Lookup` calls every group that has writes of this client and has not answered within the last second. It then returns any loss that has yet to be reported.

**Cost.** At most one small call a second to each such group, which takes no round. When one of them goes down, look-ups that find nothing wait for up to two seconds, and again every 90 s.

**A second reader** closed the case in which the client cannot reach the recovered group, and returned `ErrNotFound` after that wait. To wait for any group that is down would let one outage stop every look-up of an absent alias.
But a recovered group now frees no alias until [every group has been told of its recovery](lossy-recover-breaks-aliases.md). So the client asks the alias's group, with `ALIAS.RECOVERED`, and goes on waiting only if there has been one since its writes.
That costs one more call, with no round, for each such look-up and each group that is down. It needs feature level 4 in both groups. A rollback that nothing noticed has no `recover`, and so gets only the two seconds.

**Tests.** `test.TestALookupReportsALossThoughTheAliasHasBeenFreed`, `test.TestALookupWaitsForARecoveredGroupThatTheClientCannotReach`
