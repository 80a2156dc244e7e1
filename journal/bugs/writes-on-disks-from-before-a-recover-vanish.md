# Writes that were taken on disks from before a `recover` vanished when the newer disks came back

**Found by** the outside review of `6876a3c`.

**How it showed.** After a `recover`, a group was started on earlier disks while its holders were down, and saved a write. The operator then mounted the newer disks, as the runbook says. The write was gone, and nothing latched.

**Cause.** A recovered history covers the marks of every lower era, even of one that began later. The real fault is that the earlier disks served at all.

**Fix.** A roll call [waits for the holders](old-disks-served-while-holders-are-silent.md), which have a mark of the recovery. `recover` and `restore` wait until that mark is stored, and warn if it is not.

**Cost.** Those commands take ten seconds longer when the holders are silent. If the operator ignores the warning, or the holders lose their marks, the case is that of [an open bug](rollback-that-no-mark-shows.md).

**Tests.** `TestDisksFromBeforeARecoverServeNothing` and `TestRecoverSaysIfNoHolderKnowsOfIt`.

**A second reader** read the fix and ran the original case again, and found nothing wrong.
