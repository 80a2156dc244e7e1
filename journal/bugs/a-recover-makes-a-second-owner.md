# A recover could make a second owner, in two ways

**Found by** reading.

A group that lacks a record is given what the others' records leave to it. That is safe only because a group that is recovered later gives up whatever an earlier one has taken.

| how it showed | cause | fix |
|---|---|---|
| An upgrade stops after it has formed the witnesses. One group goes back to before a move, and `recover` offers it hash slots that another serves | A group that serves has yet to be enrolled, and an enrolment gives nothing up. The plan warned, but advised `--all`, which leaves out groups that serve | The plan is refused, and names `migrate --without` |
| Two groups drop a silent witness, hash slots move, and the other witness loses its records. The source is recovered on old disks, and then the target on its own. Its plan says "Deleted", yet both own the hash slots | The target's log fitted its stale record, so the founder kept the log's later epochs, as it must for a step in the record's tail | A grant whose plan has listed a deletion overrules the log. The founder then also gives up steps in that tail, within the loss that the plan allows for |

**Test.** `TestARecoverTakesNoHashSlotsFromAGroupThatServesWithoutRecords`, `TestALogThatFitsAStaleRecordStillYieldsToAGroupThatWasRecoveredFirst`.
