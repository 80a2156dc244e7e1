# A grow gave groups to witnesses that were not formed

**Found by** an independent tester of resizes, and one of the fixes (both models).

**How it showed.** A grow past 40 groups was stopped early. Half of the old groups had dropped a record, and one witness's outage then stopped them.
In a grow from one group, that group restarted, and waited for the unformed witness.

**Cause.** Groups were dealt out among all the rows of `witness_voters`, and a leader dropped a record without asking whether it could make the next.

**Fix.** A grow publishes the new rows with `formed_witnesses`, which keeps the groups where they are. It removes that once the new witnesses serve, and a resize back does without them.
A leader also keeps a sound record until its next witness has answered.

**Cost.** A second publication. `85a9e87a` cannot read `fleet.toml` in between.

**Since then** [Kubernetes does the same](a-restart-on-kubernetes-waited-for-an-unformed-witness.md), and [`status` allows for that cost](an-interrupted-grow-blocked-a-rollback.md).

**Test.** `TestAFirstGrowResumesAfterItsGroupHasRestarted`, `TestASoundRecordStaysUntilItsSuccessorsWitnessAnswers`.
