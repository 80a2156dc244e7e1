# A rollback across opposite moves lost sessions

**Found by** an independent tester of the core (a model).

**How it showed.** Two groups had given each other a hash slot, and both went back to before that. `recover --all` lost 20 of the 40 keys that their disks had.

**Cause.** A move is made again by founding its source first. In a cycle one group went first anyway, started its hash slot empty, and so confirmed the parcel unread.

**Fix.** That group freezes the empty hash slot for the one with the sessions. This is then founded two epochs on, with its copy frozen for the way back. Every state in between is one that ordinary moves reach, so voters need nothing new.

**Not chosen.** Founding the first group without the hash slot. If the other then restarts on better disks, nobody owns it.

**Cost.** If the command is stopped between the two foundings, those sessions are lost as before, and the empty hash slot stays with the other group. The plan says so. No model covers this.

**Test.** `TestARollbackAcrossAnExchangeOfHashSlotsKeepsBothSidesSessions`, `TestAHashSlotHasOneOwnerThoughItsRoundTripIsCutShort`, and on real processes `TestOneRecoveryKeepsTheSessionsOfHashSlotsThatMovedInACircle`.
Three real groups were also rolled back 21 times across two to six random moves. Four plans had round trips, and no key was lost.
