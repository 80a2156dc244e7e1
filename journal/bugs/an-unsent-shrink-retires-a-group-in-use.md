# An interrupted shrink later retired a group that was in use

**Found by** an independent tester of resizes (a model).

**How it showed.** A shrink died between signing and sending, and another operator kept the group. The first folder's next command sent the old change, and the host did not start that group again.

**Cause.** An unsent bundle was sent before any check.

**Fix.** Before sending an old change or a merge, a command takes a census. If a retired group is in use, it first signs a version that keeps it.

**Cost.** One census, if a host is behind in a fleet with retired groups. If both of that group's witnesses are silent, or the command is `rotate operator`, the old change still goes.

**Test.** `TestAShrinkThatWasNeverSentRetiresNoGroupThatIsInUse`.
