# A parcel that told of an earlier repair reopened a group's aliases

**Found by** a second reader, who was trying to break someone else's fix.

**How it showed.** In a test of one store, a group knew a repaired recovery with the greatest number. An operator's news closed it, and an honest parcel that carried the old record opened it again, with no repair.
It needs no thief either. A source that is rolled back can give two recoveries one number, and its parcel then did not close a target which had heard of the first one's repair.

**Cause.** One number both ordered a group's recoveries and named them, and the greatest news won, whoever brought it. But the number comes from a clock, a term or a parcel, and a rollback forgets it.

**What was tried first.** Each mended one order of events. The command numbered its news above the status's `last_recovery`. A source's word about itself closed a target that knew a greater number. So did an operator's news with a number that no clock gives.
The last two are deleted. The first stays, since the number still says which writes may have been lost.

**Fix.** Each closing has a random ID. News of a recovery closes a group, whatever its number, until an operator says that this very recovery is repaired. A parcel never opens a group.
A group that awaits two recoveries of one group keeps one record, with an ID that is a hash of both, so only a repair that began after both can name it.

**Cost.** A group remembers one repaired closing of each group. A late repeat of any other, or a second recovery's parcel that arrives during a repair, costs one more repair, which `muster status` asks for.
A record of a recovery has one more number, and snapshots have a new item. Both exist only at feature level 4.

**A second reader** looked, by reading, for an order of late repairs, merged IDs and partial reopenings that opens a group early or makes a repair choose wrongly, and found none. A forged closing only adds doubt.

**Test.** `session.TestAParcelThatTellsOfAnEarlierRepairReopensNoGroup` and `session.TestARecoveryWithARepeatedNumberClosesItsParcelsTarget` fail without the fix.
So does `session.TestAGroupIsClosedUntilALaterRepairInAnyOrderOfNewsParcelsAndForgeries`, which checks three stores against a model, in random orders of recoveries, rollbacks, parcels, forgeries, repairs and snapshots.
The earlier cases are kept in `session.TestAParcelClosesATargetThatKnowsAGreaterNumberThanItsSource`, `recovery.TestAServingGroupIsClosedToAliasesDespiteAForgedNumber` and `recovery.TestAServingGroupsRecoveryOutranksAnEarlierOneFromAFastClock`.
