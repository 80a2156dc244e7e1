# A recover stranded the events that a shrink was waiting for

**Found by** the outside review of `6876a3c`.

**How it showed.** A shrink waited for a consumer, and the group was recovered on five current disks. The resize then said "Done" and retired the group. The consumer got none of its ten events.

**Cause.** A founding freezes every unfinished move without waiting, since the target may have the parcel already. A group with no hash slot has no anchor by which to read its events, and `resize` did not look at them.

**Fix.** A group's holding counts its events. `resize` and `move --finish` lend a hash slot to each group that has events and owns nothing, and move it back, which waits for the consumers.
A group that has events is not retired. The simulator's excuse for these events is gone.

**Cost.** Two more moves of one hash slot, and the events wait for that command. A leader of an earlier build reports no events.

**A second reader** read the change and reran the case that first showed the bug, and found no fault.

**Test.** `test.TestAShrinkDeliversTheEventsOfAGroupThatARecoverHasEmptied`

**Since then** [the witnesses' records say who owns a hash slot](../ownership.md), which removes the cause. The test is `TestARecoverLeavesNoEventOutOfReach`.
