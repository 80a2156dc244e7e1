# `migrate` opened disks from before an enrolment, with no plan

**Found by** the author of enrolment, who left it open. An independent reader of the documents (a model) listed it, and it was then shown on the real programs.

**How it showed.** A migrated group saved more writes. Its witnesses lost their records, and its disks were put back from before the migration. `muster migrate` exited 0, and the group served without those writes.

**Cause.** Old disks and no record were taken for a group that had never been enrolled.

**Fix.** Once a witness has been recovered, any group may have been enrolled. So each needs a plan and `--confirm`. A witness that is rebuilt from five empty disks had a log like a new one's, so its roster now says so.

**What failed.** Asking whenever a witness had been formed before the command began. `muster up` then could not resume a migration that had been killed.

**Cost.** A field in the roster, which older builds ignore. A witness that `85a9e87a` rebuilt from five empty disks lacks it.

**Test.** `TestMigrateAsksAboutDisksFromBeforeAnEnrolmentWhoseRecordsAreLost`.
