# `resize` reported success beside an added group that was latched on old disks

**Found by** one of the project's own tests or drills.

**How it showed.** `TestVotersWithNoHostsFolderServeNothingFromBeforeARollback` failed once on a crowded machine. The folder had recorded a move from before the rollback, and the command had run to its end, though the added group was latched.

**Cause.** The plan had learned that the group's hash slots had moved already. It asks running voters for the deeds that they remember, and pods start before their resize does. With pauses before the kill and before the resize, the test took that path again. With nothing left to move, the command never looked at the group.

**Fix.** `resize` fails if an added group owns hash slots, does not serve, and has no running voter that a grow has admitted.

**Cost.** One more look at the added groups. The command still learns of the old moves, so the fleet is then treated as one whose other groups have been rolled back past them.

**Test.** That test now ends by giving the folder the old record, and resizing again.

**Since then** [the witnesses' records say who owns a hash slot](../ownership.md), which removes the cause. The test is `TestAGroupThatIsAheadOfTheFleetIsAddedWithoutItsSessions`.
