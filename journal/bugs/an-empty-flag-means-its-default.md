# An empty `--recipient` made an unencrypted backup

**Found by** an independent tester of the assumptions about Linux (a model).

**How it showed.** A shell's unset variable gave `--recipient` an empty value, and the backup was in the clear. `--group 010` meant group 8.

**Cause.** An empty value stood for the default, and numbers were parsed as Go's literals.

**Fix.** One check refuses an empty value of any flag, and another any integer with a leading zero.

**Cost.** A script that passes an empty value must leave the flag out.

**Test.** `TestAnEmptyValueOrAnOctalNumberIsRefused`.
