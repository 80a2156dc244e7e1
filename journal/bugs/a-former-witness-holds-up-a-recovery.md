# A former witness's record held up a recovery

**Found by** seed 2789 of `TestRandomMoves`.

**How it showed.** A group had been given another witness, as by a grow past 40 groups. It then lost its disks, and that witness its records. `recover` refused for ever, saying that it and the group saw different records.

**Cause.** The command reads every witness, and found the record that the group had dropped. The group asks only its own.

**Fix.** If no whole set is left, it is enough that the two agree about the group's own witnesses. The hash slots are then inferred, as for any group that has lost a record.

**Test.** `TestARecordLeftWithAFormerWitnessHoldsUpNoRecovery`.
