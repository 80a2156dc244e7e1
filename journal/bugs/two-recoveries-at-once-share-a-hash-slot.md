# Two recoveries at once gave a hash slot two owners

**Found** before this fix, and listed as a known issue. Plans only warned of it.

**How it showed.** Two groups have lost their records, and one is on disks from before a move to the other. Two operators each recover one, and neither reaches the other's voters. Both groups then served the hash slot.

**Cause.** A plan infers hash slots from a census, and the records show the result only after the founding. Nothing kept a second plan out of that gap. `restore` infers in the same way.

**Fix.** What is inferred is first *pledged* at the witnesses, as in one round of Paxos (`owners.Pledger`). A command bids a ballot at every witness, takes a census, infers again, and stores the holdings under that ballot.
A census counts a pledge as a whole set of records. So any commands act as if they had run one after another, and that case was already right. A command whose hash slots have changed since its plan stops before it has sent an order.

| not chosen | why |
|---|---|
| Refuse while a group has neither records nor voters that answer | Two plans can also differ because disks were swapped between them, and the way out for a group that is gone brings the race back |
| Create the records, read all the others, and only then serve | A voter may read only its own group's records. A surviving record shows new holdings only with the first receipt. And two racers that see each other leave records that conflict |
| Claims with no ballot, which a loser withdraws | If both losers are killed, nobody can tell whether an order is on its way |

**Cost.** Two more operations at a witness, and one byte in its replies. A recovery with whole records does nothing new.
A pledge binds even if its command is killed, since the order may still arrive. Better disks that turn up afterwards no longer change the owners, unless the witnesses forget their records.

**Also found.** The test of races left hash slots with no owner in 1 seed of 1,000. A third group had recorded a parcel that only a log showed, and the source was then recovered without that log. That needs no race. Such a parcel is now left out of other groups' holdings.

**What remains.** A witness that is dropped between a founding and its first note keeps the pledge. If the group later loses its other record while down, the pledge is void if a group with whole records serves some of its hash slots, or [has finished a move to it](a-stale-pledge-leaves-hash-slots-with-no-owner.md).
Otherwise the plan goes back to it, and lists what that deletes. No model checks pledges.

**Test.** `TestRecoveriesThatRaceGiveEachHashSlotOneOwner`; in the simulator `TestTwoRecoveriesThatHearNothingOfEachOtherShareNoHashSlot` and `TestARecoveryWhoseOrderArrivesAfterAnotherHasEndedSharesNoHashSlot`;
on real processes `TestAPlanThatHeardNothingOfAGroupIsRefusedOnceThatHasBeenRecoveredWithItsHashSlots`.
