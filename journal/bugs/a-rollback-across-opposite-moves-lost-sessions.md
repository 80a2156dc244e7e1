# A rollback across opposite moves lost sessions

**Found by** an independent tester of the core (a model).

**How it showed.** Two groups had given each other a hash slot, and both went back to before that. `recover --all` lost 20 of the 40 keys that their disks had.

**Cause.** A move is made again by founding its source first. In a cycle one group went first anyway, started its hash slot empty, and so confirmed the parcel unread.

**Fix.** That group freezes the empty hash slot for the one with the sessions. This is then founded with its copy frozen for the way back. The hash slot has one owner throughout, and voters need nothing new.

**Not chosen.** Founding the first group without the hash slot. If the other then restarts on better disks, nobody owns it.

**What failed.** At first a command that ended between the two foundings lost those sessions as before. An independent tester of the fixes (a model) showed that one voter's restart was enough.
Now the empty parcel skips an epoch, by which the next plan knows it. The tester's idea, a parcel with no lineage, would also match a hash slot that had been served empty.

That plan needed the first group to serve, and the other's records to show its epoch, so two ways to lose the sessions stayed.

**The second fix** deletes the round trip. The first group is [brought its copy](a-rollback-across-two-moves-lost-sessions.md#salvage), and freezes what it has for the other. No parcel is ever empty, so the command can end anywhere.

**Test.** `TestARollbackAcrossAnExchangeOfHashSlotsKeepsBothSidesSessions`, `TestTheNextPlanFinishesAnInterruptedExchange`, `TestAnInterruptedExchangeLosesNothingThoughItsFirstGroupStopsAgain`, and on real processes `TestOneRecoveryKeepsTheSessionsOfHashSlotsThatMovedInACircle`.
