# `recover` and `restore` go on from five empty disks beside three voters that may be alive

**How it showed.** A second reader seated three voters away from their homes, paused them, and started five empty processes at home. Both commands offered a plan without `--dead`, and `recover` founded the group again beside the three.
Pods that are cut off and replaced on new volumes would meet the same.

**Cause.** The [rule for `--dead`](bug-recover-goes-on-beside-silent-voters.md) took the earlier voters from the surveyed disks, and empty ones name nobody.

**Fix.** If no disk has a log, the plan needs the group's name in `--dead`, unless three of the new processes hold the IP address and port of their slot's last known voter.
That is the one in the next group's route, or else the home. A name shows nothing, since it moves with a pod. The restore of a fleet that was never formed asks for nothing, and nor does `resize` for a group that owns nothing.

**Cost.** One more command where voters have names and a group has lost all its disks.

**What is left.** Three voters that were seated away from homes at IP addresses are still overlooked if no route remembers them, as in a fleet of one group.
A second reader reproduced that (`TestOpenBugFiveEmptyDisksHideMovedVotersThatNoRouteRemembers`). Nothing that the command can reach knows of the three, so the only fix is to ask for `--dead` whenever five disks are empty and no route is known. That was not tried.

**Tests.** `TestFiveEmptyDisksDoNotShowThatVotersWhichHadMovedAreDead` and `TestFiveEmptyPodsDoNotShowThatTheOldOnesAreDead`.
