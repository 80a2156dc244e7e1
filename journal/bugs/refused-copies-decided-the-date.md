# Refused copies decided the group's date

**Found by** an independent tester of the core (a model).

**How it showed.** Copies of three disks ran on one spare machine, whose clock was two hours ahead. All were refused, and all five voters had right clocks. Yet 20 of 20 sessions with `AT ... EXPIRE` were deleted an hour early.

**Cause.** [The median of the clocks](a-leaders-fast-clock-deletes-live-sessions.md) had one reading for each slot, from whichever process had last answered with that slot's certificate.

**Fix.** A member takes a reading only from the boot key that its roster seats, and a promiser from the one that its ballot names. Each asks again as soon as those change.

**Cost.** One more round of questions at each handoff.

**Test.** `TestTheClocksOfRefusedCopiesDecideNoDate`.
