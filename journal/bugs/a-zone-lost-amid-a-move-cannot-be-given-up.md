# A zone that is lost amid a move cannot be given up

**Found by** an independent tester (a model).

**How it showed.** `host remove` seated a group's third voter in a zone, which was lost before `fleet.toml` said so. `site lose` showed no plan and timed out, and `recover` found nothing latched. No write was lost.

**Cause.** The crossing, the need for a take-over and the stand-ins all go by the homes in the file. There the slot was still in a live zone, where its process was refused.

**Fix.** `site lose` first records the end of each move that has seated a voter in the lost site, if its group has no quorum left. It does so before it shows a plan, since the move's own command would have written the same. The old home's process must answer, and not hold the slot, since a stale roster could otherwise cost a current disk.

**Not chosen.** Each decision could go by the roster's seat. But the voters read the crossing from the file too.

**Tests.** `sites.TestAZoneThatAMoveHasJustGivenTheThirdVoterIsTakenOver`. Both of the tester's scripts pass, and lose no write.
