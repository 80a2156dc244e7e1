# A `recover` lifted a copy's refusal

**Found by** a developer (a model), with seed 14 of `TestRandomWithLargeLogs`, after an unrelated change had shifted its timing.

**How it showed.** A copy was refused for good. The group was then recovered on older disks, without that slot. The copy was seated, though no operator had named it.

**Cause.** The recovery gave up the entry that had changed the slot's seal, so the copied seal was current again.

**Fix.** Barred storage stays superseded if its refusal is later than an absent slot's last voter.

**Cost.** That slot needs `muster replace`, or an empty disk.

**Test.** `TestARefusedCopyStaysRefusedThoughARecoverGivesUpItsRefusal`.
