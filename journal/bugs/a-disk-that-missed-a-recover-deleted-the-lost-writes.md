# A disk that missed a recover deleted the lost writes

**Found by** an independent tester of the core (a model), at `85a9e87a`.

**How it showed.** Two hosts were dark during a lossy `recover`. They booted, rejoined, and deleted their logs, which had the only copies of 100 confirmed writes.

**Cause.** A log was set aside only if its process had promised in the recover, or its era was no lower than the group's. An absent slot keeps its seal, so its return looked like a plain restart.

**Fix.** In a handoff and in a roll call, a log of another era is set aside unless the new one is known to continue it.

**Cost.** Such a log takes room until an operator deletes it.

**Test.** `TestADiskThatMissedALossyRecoverKeepsTheLostWrites`.
