# A process said that its slot's voter was alive, long after all had gone

**Found by** seed 902479 of `TestRandomWithHeirs`, in the simulator. It needs no heir.

**How it showed.** An empty process had been held off by its slot's voter. Later its surveys found an empty process in every slot, and no leader answered it. It went on saying that "another process holds this slot and is alive", and advised a `replace`.

**Cause.** A latch came before an old refusal in a process's state, but a finding that every slot is empty did not.

**Fix.** It does, once the claims have gone unanswered for ten seconds. Without that wait, five empty duplicates beside a group that serves could call it unformed. Only the status changes.

**Test.** `TestAnEmptyProcessThatWasHeldOffDoesNotSaySoOnceEverySlotIsEmpty`.
