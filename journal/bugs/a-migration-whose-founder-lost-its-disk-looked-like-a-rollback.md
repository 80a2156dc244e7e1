# A migration whose founder lost its disk looked like a rollback

**Found by** seed 11 of `TestRandomEnrolment`, on a branch that had shifted its timing.

**How it showed.** An enrolment was cut short, and the group was migrated. The founder lost its disk before another voter had the founding. The group then asked for `muster recover`, though it had lost nothing.

**Cause.** The founder had deleted the enrolment's records, which some logs named. A record that is gone may have given receipts, so the group no longer counted as awaiting enrolment.

**Fix.** A founder takes an enrolment's records, and deletes them only after its era's first receipt.

**Not chosen.** Excusing a missing record beside a new set with no note. A lossy recover leaves the same.

**Cost.** If it dies in between, an unused record stays at each witness until a leader replaces the one beside it.

**Test.** `TestAMigrationWhoseFounderLosesItsDiskCanBeRepeated`.
