# An interrupted shrink later retired a group that was in use

**Found by** an independent tester of resizes (a model).

**How it showed.** A shrink died between signing and sending, and another operator kept the group. The first folder's next command sent the old change, and the host did not start that group again.

**Cause.** An unsent bundle was sent before any check.

**Fix.** Before sending an old change or a merge, a command takes a census. If a retired group is in use, it first signs a version that keeps it.

**Cost.** One census, if a host is behind in a fleet with retired groups. A shrink that is undone needlessly must be run again.

**What failed.** The first fix left out `rotate operator`, and took silent witnesses for a closed record. A group that every host still has in service now stays if one of its witnesses is silent.

**Test.** `TestAShrinkThatWasNeverSentRetiresNoGroupThatIsInUse`, `TestAShrinkThatWasNeverSentStaysUnsentWhileTheWitnessesAreSilent`.
