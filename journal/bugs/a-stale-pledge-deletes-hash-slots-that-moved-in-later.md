# A stale pledge deleted hash slots that had moved in later

**Found by** an independent tester of suspected bugs (a model).

**How it showed.** A group was recovered while one witness was out of reach, so that one kept its pledge. A hash slot moved to the group. Then both groups stopped, and the other witness lost its records.
The next plan deleted 100 current sessions from five sound disks, and left their hash slot with no owner.

**Cause.** A move to a group voids its pledge only if every other group has whole records.

**Fix.** A pledge that stands gains the hash slots that both the group's log and some record show to have arrived. The new holdings are pledged in turn.

**Not chosen.** Voiding the pledge by the log alone. Its order may still be on its way, so whatever it claims must go to no other group.

**Cost.** None.

**Test.** `TestAPledgeDeletesNoHashSlotThatHasArrivedSince`. The tester's script can no longer make its stale pledge, so a copy runs `85a9e87a` until the last restart.
