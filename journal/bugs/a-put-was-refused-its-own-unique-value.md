# Under a marked schema, a PUT was refused its own unique value

**Found by** a tester (a model), on real processes.

**How it showed.** After a rollback and `recover` had marked a schema, four callers PUT each new record at once. Of 1,600, 88 got 409 for a value that no other record had.
A late repeat of a PUT that had succeeded got 409 too, if its value had since passed to another record.

**Cause.** The search that [such a schema calls for](after-a-recovery-two-records-shared-a-unique-key.md) ran after the item was read, and counted the item itself if it had been written in between.
Its refusal also came before any write, and a PUT looked for an earlier copy only after a 403.

**Fix.** The search asks for two holders, and leaves the item out. A PUT that it refuses looks for an earlier copy, as one does that meets a taken alias.

**Cost.** A write that is refused waits for every group's answer, since it seldom finds a second holder.

**Tests.** `TestUnderAMarkedSchemaARecordDoesNotTakeItsValueFromItself` and `TestUnderAMarkedSchemaARepeatSucceedsAfterItsValueHasPassedOn`.
