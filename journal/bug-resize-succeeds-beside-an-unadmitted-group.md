# `resize` reported success beside an added group that was latched on old disks

**How it showed.** `TestVotersWithNoHostsFolderServeNothingFromBeforeARollback` failed once on a crowded machine. The added voters had come up before the plan was made, as pods always do.

**Cause.** The plan read their logs, which were from before a rollback, and so found that their hash slots had moved already. With nothing left to move, the command never looked at the group.

**Fix.** `resize` fails if an added group owns hash slots, does not serve, and has no running voter that a grow has admitted.

**Cost.** One more look at the added groups. The command still learns of the old moves, so the fleet is then treated as one whose other groups have been rolled back past them.

**Test.** That test now also resizes once the added voters have latched.
