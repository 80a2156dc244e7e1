# `recover` without `--confirm` restarts a group, and can lose a write

**Found by** the outside review of `6876a3c`.

**How it showed.** A slot was moving, so an empty process stood by. After a power cut that slot's own host was slow to boot, and two other disks were on older snapshots.
Merely asking for a plan restarted the group without the write that only the slow host had.

**Cause.** To get a process in every slot, the plan signed a `replace` order for the standby. An automatic roll call then took that for its one empty slot.

**Fix.** A plan sends no order. The group is left out, and the error says to start the slot's voter, or to run `host remove --gone` if its host is dead.

**Cost.** If that host is dead, the operator runs one more command.

**Test.** `TestAPlanOfRecoverLeavesAStandbyAlone`.

**A second reader** read the fix and ran the original case again, which no longer shows the bug.
