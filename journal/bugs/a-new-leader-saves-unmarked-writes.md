# Each new leader saved the writes that were waiting for it, though the marks were overdue

**Found by** a second reader, who was trying to break someone else's fix.

**How it showed.** A second reader sent a write every millisecond to a simulated group whose holders were down. Long after the ten seconds, one write was saved at each change of leader.
Leadership goes round in that state, so the writes that a rollback could lose unnoticed still had no bound.

**Cause.** A leader learned that the marks were overdue at the end of the turn in which it became ready. It had begun its first rounds earlier in that turn.

**Fix.** It takes over its predecessor's count as soon as it is elected.

**Cost.** None that the rule did not have already.

**Test.** `TestANewLeaderSavesNoWriteWhileTheMarksAreOverdue`.

**A second reader** took the fix out and saw the test fail, and found nothing more by reading.

**Since then** witnesses have replaced marks, and the test is `TestAGroupSavesNoWriteWhileItsWitnessesAreSilent`.
