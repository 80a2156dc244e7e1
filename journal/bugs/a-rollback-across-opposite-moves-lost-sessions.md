# A rollback across opposite moves lost sessions

**Found by** an independent tester of the core (a model).

**How it showed.** Two groups had given each other a hash slot, and both went back to before that. `recover --all` lost 20 of the 40 keys that their disks had.

**Cause.** A move is made again by founding its source first. In a cycle one group went first anyway, started its hash slot empty, and so confirmed the parcel unread.

**Fix.** That group freezes the empty hash slot for the one with the sessions. This is then founded with its copy frozen for the way back. The hash slot has one owner throughout, and voters need nothing new.

**Not chosen.** Founding the first group without the hash slot. If the other then restarts on better disks, nobody owns it.

**What failed.** At first a command that ended between the two foundings lost those sessions as before. An independent tester of the fixes (a model) showed that one voter's restart was enough.
Now the empty parcel skips an epoch, by which the next plan knows it. The tester's idea, a parcel with no lineage, would also match a hash slot that had been served empty.

**What remains.** That plan needs the first group to serve, and the other's records to show its epoch. Otherwise the empty hash slot stays with the other group. No model covers this.

**Test.** `TestARollbackAcrossAnExchangeOfHashSlotsKeepsBothSidesSessions`, `TestAHashSlotHasOneOwnerThoughItsRoundTripIsCutShort`, `TestTheNextPlanFinishesAnInterruptedRoundTrip`, and on real processes `TestOneRecoveryKeepsTheSessionsOfHashSlotsThatMovedInACircle`.
Three real groups were also rolled back 21 times across two to six random moves. Four plans had round trips, and no key was lost.
