# A move while a closed group is down ends a restore's resumption

**Found by** an independent tester (a model).

**How it showed.** One of three groups went down as a restore's loading ended, so the restore opened the other two, and failed. Those saved writes, and a `move` between them succeeded. When the third returned it was closed, and the printed command was refused. The only plan emptied all three, and did not say that two had served since.

**Cause.** `backups.CheckNoRestore` sees only groups that answer, and `RestorePlan.name` digests the whole map, not just the closed groups' ranges.

**Fix.** Once a restore has opened some group, and every group belongs to it, it resumes whatever the map is. That empties nothing, and a closed group can have been neither the source nor the target of a move.
A grow would add a group that does not belong to it. So in a fleet that has been restored, a grow is refused while any group is down. It could not have ended then anyway.

**Not chosen.** To refuse moves until every group is known to be open would need a new note in each group, and would keep hash slots on a sick group while another is down.

**Test.** `sim.TestARestoreResumesAfterAMoveBetweenTheGroupsThatItHasOpened`, and `TestARestoredFleetDoesNotGrowWhileAGroupIsDown`. The tester's script passes.
