# A deed named an epoch that never came

**Found by** an independent tester of the fixes (a model). It came with [the round trips](a-rollback-across-opposite-moves-lost-sessions.md), and was never released.

**How it showed.** Three groups exchanged hash slots, and went back. `recover --all` was killed after the first founding, and the other two restarted on their latest disks. All served, but a route was wrong, and `recover --aliases` stalled even after `move --finish`.

**Cause.** Each parcel's deed was signed for the map as it would be at the end of the plan. So the first group's deeds lacked the hash slots that it lent, which `move --finish` mends. One also named the last epoch of a round trip between the other two, which never began. Routes keep the highest epoch, so that group's anchor stayed stale, and the repair could not list its sessions. A second reader (a model) found that `move --finish`, and then a restart of all data voters, cleared it.

**Fix.** A deed has only what the census shows, and what its own founding does.

**Not chosen.** Adding the lent hash slots to the deeds, which leaves the false epoch.

**Cost.** If hash slots come back to a group from two others, neither parcel's deed has them all. `recover` signs a whole one as it ends. If it is killed just before that, `status` names `move --finish`.

**Test.** `TestExchangesThatAreCutShortLeaveTrueDeeds`. The tester's script (in `journal/scripts` of `edbca18c`) passes.
