# An added group latches on its own disks if an older build wrote them all

**How it showed.** A second reader grew a fleet under load, rolled it back to 6876a3c, and there shrank it and grew it again on empty disks. The hosts then lost power, and came back with this build.
The added group latched, though it had served for some time and each voter was on its own storage.

**Cause.** [A grow admits its groups](bug-resize-moves-to-a-group-that-is-ahead.md) by a name in `fleet.toml`, which each voter notes in its data directory. An older build keeps the name, and writes no note.

**Fix.** A voter that starts on storage with no note writes one, if its folder's record of moves gives the group hash slots. A resize moves those only to a group whose logs it has checked, and a fleet that is rolled back past the grow loses that record too.

**Cost.** Such a start reads the record of moves.

**Still open** where the voters have no such record: in pods, and on hosts to which an unfinished grow has not published it. It takes five directories that only an older build has used since the grow, and then an upgrade of all five at once. One voter that is upgraded while the group serves prevents it.
A pod's files and its disk are then just what they would be if the disk were from before a rollback. A date in the name would tell the two apart only as far as clocks can be trusted, and was not built. `muster recover` loses nothing here.

**Tests.** `TestAnAddedGroupRestartsByItselfFromTheDisksOfAnOlderBuild` and `TestAnOlderBuildsDisksFromBeforeARollbackServeNothing`. `TestOpenBugPodsThatAreUpgradedAllAtOnceLatchAnAddedGroup` shows the rest.
