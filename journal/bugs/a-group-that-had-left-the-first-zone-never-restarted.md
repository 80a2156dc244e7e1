# A group that had left the first zone never restarted by itself

**Found by** an independent tester (a model), at `8efbca6e`.

**How it showed.** With `second_site = "async"`, the first zone's three data hosts and one of its witness hosts died in turn, and each got `site lose`. The group served from the second zone. Its five voters then restarted together, and waited for the first zone for good. `site lose` did not help, and `recover --group` only until the next restart.

**Cause.** A coordinator whose file names no first zone [needs two of each witness's voters there](a-leader-that-missed-a-return-saved-writes-in-one-zone.md#the-same-mistake-in-seating-and-in-roll-calls), since that file may be old. But the latest file names none either, once all of the group's hosts there are marked lost.

**Fix.** It needs only one if its file puts every seat of the best roster in the second zone (`Places.HasAllInSecondZone`). That goes by the log and by the hosts' zones, and by no mark of lost.

**Why no old file gains by it.** The rule is there because an old file may overlook seats that the latest would count as missing. Take a roster whose seats an old file all puts in the second zone.
- The latest file agrees. It then counts no seat in the first, and asks for one of the witness's voters too.
- Or the two zones have since changed parts. The roll call's three current disks are then all in the first, and the latest file again asks for one.

So the coordinator decides as it would with the latest file. A file from between a `site lose` and its `site return` meets a roster with seats in the first zone again, and still needs two. So does one that lacks a seat's host, or has only one zone.
The argument assumes that a host's name has not passed to the other zone, as any count by an old file does. `spec/twosites.pml` is unchanged: it has no old files, and no group that has left the first zone.

**Not chosen.** Believing a file that names two zones and marks those hosts lost. After their return, one restored data disk and one of each witness's would revive a zone that was given up. A mutant shows that.

**Cost.** None.

**What is left.** If a lost host still has its seat, the group needs two. That does look like the old file and the restored disks above (`TestOpenBugASeatOnALostHostHoldsUpARestartInTheSecondZone`).

**Tests.** `TestAGroupThatIsAllInTheSecondZoneRestartsBesideOneWitnessVoterInTheFirst` and `TestAFileThatMarksTheFirstZonesHostsLostExcusesNoSeatThere`, each with a mutant, and `TestAGroupWhoseHostsInTheFirstZoneAreAllLostStillKnowsTheSecond`. The simulator's zones go by slots, so the first only tells the voters that they are all in the second. The tester's script shows the real case.
