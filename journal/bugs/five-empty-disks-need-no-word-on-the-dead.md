# `recover` and `restore` go on from five empty disks beside three voters that may be alive

**Found by** a second reader, who was trying to break someone else's fix.

**How it showed.** A second reader seated three voters away from their homes, paused them, and started five empty processes at home. Both commands offered a plan without `--dead`, and `recover` founded the group again beside the three.
Five disks from before those voters moved hid them in the same way.

**Cause.** The [rule for `--dead`](recover-goes-on-beside-silent-voters.md) took the earlier voters from the surveyed disks. Empty ones name nobody, and old ones name the wrong processes.

**Fix.** If no disk has a log, or a mark or a leader's refusal shows that the logs lack their end, the plan needs the group's name in `--dead`. The restore of a fleet that was never formed asks for nothing, and nor does `resize` for a group that owns nothing.

**What failed.** The first fix excused new processes that held the IP addresses in another group's route. But a fleet of one group has no such route, a voter that has heard none gives the homes in its place, and a route may be old.

**Cost.** One more command after the loss of all five disks, and after a rollback that either has shown. A plan has the field `refused`, which older builds ignore. A script that confirms such plans must pass the flag.

Old disks that nothing shows to be old still name the wrong voters. Five of those need no command to restart, so that is part of [the rollback that no mark shows](rollback-that-no-mark-shows.md).

**Another reader** [recovered five empty disks under load](../runs/every-command.md#again-under-load), and was asked for the flag. A `recover` of voters on their own disks did not ask for it.

**Tests.** `TestFiveEmptyDisksNeedTheirGroupNamedAsDeadThoughNoRouteRemembersIt`, `TestOldDisksDoNotShowThatVotersWhichMovedLaterAreDead`, `TestRefusedDisksDoNotShowThatVotersWhichMovedLaterAreDead`, `TestFiveEmptyDisksDoNotShowThatVotersWhichHadMovedAreDead` and `TestFiveEmptyPodsDoNotShowThatTheOldOnesAreDead`.
