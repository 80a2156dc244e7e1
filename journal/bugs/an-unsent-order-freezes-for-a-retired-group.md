# `move --finish` freezes hash slots for a group that has been retired

**Found by** the outside review of `6876a3c`.

**How it showed.** A grow was stopped between recording an order and sending it, and a colleague shrank the fleet again. The first operator's `move --finish` froze 2,730 hash slots that nobody then served.

**Cause.** Neither the command nor the source asked whether the target was still in service.

**Fix.** A source refuses to begin a move to a group that its own files have retired. The merge forgets such an order if the source is heard, and neither it nor the retired group shows that the move has begun.

**Cost.** A source whose files lack a new group makes the command wait for them.

**Test.** `TestAnOrderThatWasNeverSentLapsesWhenItsTargetIsRetired`.

**A second reader** read the fix and ran the original case again, which no longer shows the bug.

**Since then** [the witnesses' records say who owns a hash slot](../ownership.md), which removes the cause. The test is `TestALateOrderFreezesNothingForAGroupThatIsBeingRetired`.
