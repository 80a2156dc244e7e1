# After an interrupted `recover`, `status` advised `migrate`

**Found by** an independent tester of suspected bugs (a model).

**How it showed.** A group with old disks and lost records died after its recover had made one new record. `status` said that it came from an earlier release.
`migrate` then opened it with none of the guards of a loss: two sessions got one alias, and a lost write's dated ID was applied as new.

**Cause.** Any record that had had no note was taken for an enrolment's, even if the logs named other records.

**Fix.** A group awaits enrolment only if the witnesses still show every record that any of its logs names. This only forbids a step, so the model is unchanged.

**Cost.** An enrolment whose records an interrupted retry has deleted looks the same. If a log names those, the group now needs `recover`.

**Test.** `TestTheRecordOfAnInterruptedRecoverIsNotTakenForAnEnrolments`.
