# `migrate` opened disks from before an enrolment, with no plan

**Found by** the author of enrolment, who left it open. An independent reader of the documents (a model) listed it, and it was then shown on the real programs.

**How it showed.** A migrated group saved more writes. Its witnesses lost their records, and its disks were put back from before the migration. `muster migrate` exited 0, and the group served without those writes.

**Cause.** Old disks and no record were taken for a group that had never been enrolled.

**Fix.** If a witness had been formed before the command began, any group may have been enrolled. So each needs a plan and `--confirm`.

**Not chosen.** Asking only if a witness shows that it has been recovered. One that was rebuilt from five empty disks has a log like a new one's.

**Cost.** A migration that is cut short between forming the witnesses and restarting the groups needs a confirmation, so `muster up` no longer resumes that one by itself.

**Test.** `TestMigrateAsksAboutDisksFromBeforeAnEnrolmentWhoseRecordsAreLost`.
