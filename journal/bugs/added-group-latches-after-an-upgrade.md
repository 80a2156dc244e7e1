# An added group latches on its own disks if an older build wrote them all

**Found by** a second reader, who was trying to break someone else's fix.

**How it showed.** A second reader grew a fleet under load, rolled it back to 6876a3c, and there shrank it and grew it again on empty disks. The hosts then lost power, and came back with this build.
The added group latched, though it had served for some time and each voter was on its own storage.

**Cause.** [A grow admits its groups](resize-moves-to-a-group-that-is-ahead.md) by a name in `fleet.toml`, which each voter notes in its data directory. An older build keeps the name, and writes no note.

It takes five directories that only an older build has used since the grow, and then an upgrade of all five at once. One voter that is upgraded while the group serves prevents it.

**What failed.** We built a rule by which storage with no note counted as admitted if the record of moves gave the group hash slots. That mended the run above. But a `resize` [can take moves from before a rollback into that record](resize-succeeds-beside-an-unadmitted-group.md),
and a group from before a rollback would then have served old sessions at its next start. So the rule was taken out.
A second reader found another hole in it, with a unit test. A folder with no record of moves shows the owners that the fleet began with, so in a fleet that had been shrunk a pod would have admitted such a disk too.

**Why it is open.** A voter's files and its disk are just what they would be if the disk were from before a rollback. A date in the name would tell the two apart only as far as clocks can be trusted, and was not built. `muster recover` loses nothing here.

**Cost.** Nothing is changed, since that rule was taken out. The latch is itself a cost of having a grow admit its groups.

**Test.** `TestOpenBugVotersThatAreUpgradedAllAtOnceLatchAnAddedGroup`.

**Closed** since [no grow runs beside such a release](../no-older-builds.md), and an upgrade leads through 939c3e24, which writes the notes. Test: `TestAnUpgradeThatSkipsAReleaseStopsAtItsFirstVoterAndChangesNothing`.
