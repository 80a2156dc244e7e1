# `form` started a formed fleet afresh from an old folder

**How it showed.** The hosts booted without their data disks. From a folder that was copied before the first `form`, the command succeeded, and clients were told that saved keys did not exist.

**Cause.** It caught up with the fleet's bundle, which lists the formed groups, only after it had formed them.

**Fix.** It catches up first. Since the hosts may start only later, no group is formed while one of its processes has a bundle that the folder lacks. `form` also publishes the groups that it has formed if it gives up on others.

**Cost.** None that we know of.

**A second reader** found that this failed if the first `form` was killed before it published. Publishing first would have left a killed `form` with groups that only `recover` can start.
So each host now notes, in `served/` beside its data, every group of which its voter has applied an entry. A group counts as formed if any of its processes reports that.
It costs one small file for each voter, and the field `has_served` in a status, which older builds ignore. A pod keeps no such note, and neither does a host whose whole folder is new.
The test is `TestAFleetWhoseFormWasKilledIsNotStartedAfresh`.

**Still open** where there is no such note. A pod's only lasting storage is its data volume, and the record of the forming is on the operator's volume. If all of those are lost, the pods, their files and that folder
are the same as in a fleet that is new, so no rule can form the one and refuse the other. `form` would have to write to the cluster's API, to which it has no access. That was reasoned through, and not built.
`TestOpenBugFormStartsAFleetAfreshIfEveryDiskAndTheRecordAreLost` shows it with voters that have no host's folder.

**Test.** `TestFormFromAnOldFolderDoesNotStartAFormedFleetAfresh`.
