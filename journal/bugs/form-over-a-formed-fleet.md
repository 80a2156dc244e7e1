# `form` started a formed fleet afresh from an old folder

**Found by** the outside review of `6876a3c`.

**How it showed.** The hosts booted without their data disks. From a folder that was copied before the first `form`, the command succeeded, and clients were told that saved keys did not exist.

**Cause.** It caught up with the fleet's bundle, which lists the formed groups, only after it had formed them.

**Fix.** It catches up first. Since the hosts may start only later, no group is formed while one of its processes has a bundle that the folder lacks. `form` also publishes the groups that it has formed if it gives up on others.

**Cost.** None that we know of.

**A second reader** found that this failed if the first `form` was killed before it published. Publishing first would have left a killed `form` with groups that only `recover` can start.
So each host now notes, in `served/` beside its data, every group of which its voter has applied an entry. A group counts as formed if any of its processes reports that.
It costs one small file for each voter, and the field `has_served` in a status, which older builds ignore. A pod keeps no such note, and a host whose whole folder is new has none.
The test is `TestAFleetWhoseFormWasKilledIsNotStartedAfresh`.

**A third reader** narrowed it in two ways.

- A voter leaves that note in any folder that it can write, and not only in one that has joined (`TestVotersThatNeverJoinedRememberTheForming`).
- A pod's only lasting storage is its data volume, and the record is on the operator's volume. But the fleet's authority is in a Secret, and has the date of `muster init`. If that is more than a day ago,
  `form` forms no group unless `--new` says that the fleet has never served (`TestFormAsksWhetherAFleetWithOldFilesIsNew`). That costs an operator who forms a fleet days after making its files one more command.

A rotation of the authority began that day again, however old the fleet was. A new authority now has the date of the one that it replaces (`fleet.TestANewAuthorityDoesNotMakeAFleetLookNew`, which fails without that).
One that an older build has made keeps the date of its rotation. A second reader looked for other code that goes by an authority's date, and found none.

**Still open** within that day, and for `muster up` in a copy of the operator's folder from before the forming. No fix exists, as two runs show.

1. A fleet is made at noon, formed, and written to. At one o'clock its pods start on empty volumes, and the operator's folder is again what `init` wrote.
2. A fleet is made at noon, and its pods first start at one o'clock.

Everything that the first run wrote after `init` is gone. So the voters, their files, the folder and the clock are the same, and `muster form` must form the second fleet and refuse the first.
A shorter day only moves the two runs closer to noon. A flag or a token that every first `form` needed would be at hand in both runs, and a token cannot be marked as used, since the mark is lost too.
`muster up` must start a folder that has never been formed with no other command, whatever its age, so the same runs hold for it on any day.
Only a write to something that outlives the volumes could tell them apart, and no pod has access to the cluster's API.
`TestOpenBugFormStartsAFleetAfreshIfEveryDiskAndTheRecordAreLost` shows it with voters whose notes are deleted.

A fourth reader [ran `form` at four bad times](../runs/every-command.md#again-under-load), and found nothing.

**Test.** `TestFormFromAnOldFolderDoesNotStartAFormedFleetAfresh`.
