# A roll call and a move left a write's outcome unknown, though nothing was lost

**How it showed.** In a fleet that moved hash slots while its groups were killed and restarted, 19 of the Go client's calls ended in `ErrUnknown` with time to spare. Each error said that the group may have been recovered or restored, and none had been.

**Found by** the audit.

**Cause.** It was the cost of [another fix](a-move-hides-a-recover-from-a-write-in-doubt.md). A `recover` below feature level 4 is noted only in its own group's roster, and a hash slot's lineage did not say what had begun an era. So the new owner took every later era of the former group for such a `recover`.

**Fix.** Each span of a lineage now says whether its group, when the hash slot last left it, had had no such `recover` since that era. Parcels already carried the recoveries that are noted. So the new owner answers as the former group would have at the move.
A group that gives a hash slot away again says so anew for all its spans, and withdraws it for an era that it has forgotten.

**Options.** The client could have asked the former group. But that group may be down, may have been retired, or may have been formed again on empty disks, and would then deny a `recover` that it had been through.

**Cost.** Two bytes for each span in parcels and snapshots. The flag is in bits of the group's number that `6876a3c` ignores, so it needs no feature level, and no op depends on it.
A voter of that build drops the flag, and the call then ends in `ErrUnknown`, as it does after any roll call under such a leader.

**Tests.** Two cases of `test.TestAWriteThatOthersHaveReadIsNotReportedAsFailedAfterItsIDIsLost` restart a group and then move the hash slot, and both failed on real voters without the fix. Its cases with a lossy `recover` and a move are unchanged.
`sim.TestALineageTellsARollCallFromARecoverThatLeftNoNote` catches three mutants, and `keyspace.TestALaterStayWithdrawsWhatAGroupSaidOfAnEarlierEra` has a hash slot that comes back. The audit [no longer allows](../changed-tests/the-audit-allows-errunknown-after-a-roll-call-and-a-move.md) this error, and the faults that first showed it broke no rule when they were run again, at 1,500 operations a second.

**A tester** lost a write that others had read in seven ways on real voters, each with moves before or after: restores, empty disks, and a lossy `recover` at level 4, at level 3 or under `6876a3c`, with restarts, an upgrade or a repair in between. Each repeat ended in `ErrUnknown`, and after three restarts and three moves that lost nothing it got its result.
