# A leader that had missed `site return` saved writes in one zone

**Found by** an independent tester (a model), at `713d7c81`.

**How it showed.** In two zones, a host of the first was off, or frozen, while the second returned. Its voter started on the old files, and was elected before they had been fetched. The far voters were cut off for 4 s, and the first zone was destroyed. Up to 340 confirmed writes were lost.

**Cause.** A leader did without far voters on the word of its own file. `site return` cannot wait for a host that is down.

**Fix.** `voter/waiver.go`. A leader whose file marks the far places lost holds its answers until a quorum has agreed, in its term. A follower agrees in its replies to appends and heartbeats, if its own file asks for no far voter.
`site return` ends only once the leader and every voter that answers have the new file, so no later leader finds such a quorum. It waits for its files, or yields to a follower that hears the second zone.

**The same loss after `"async"`.** An independent tester (a model) found it at `ebfb41fc`. The first fix asked for a quorum only if the file marked the far places lost. A host that missed the change of `second_site` to `"sync"` led on its own word, and up to 646 confirmed writes were lost. The second fix asked for one in every file of two zones. [The third](#a-file-from-before-the-second-zone) asks always.

**What was not chosen.** The roster cannot tell a far voter that has been seated since the loss from one that was seated before, unless the file names generations. And after an interrupted return, `site lose` would have nothing new to say.
A leader that remembered its predecessor's word would forget it at a restart, and could not tell whether that word or its own file is the later.
A faster fetch only shortens the window.

**Cost.** `site lose` takes effect once three voters of a group have the file, and a heartbeat later. A new leader gets their word with its first commit.

**Tests.** `TestALeaderThatMissedTheWestsReturnSavesNothingInTheEastAlone` with two mutants, and `spec/waiver.pml`.

## A leader that never got the file
**Found by** reading, and then shown on real processes, as were the two cases after it.

| case | what happened |
|---|---|
| The operator could not reach the leader's host, whose `muster up` was frozen | `apply` ended `"async"`, and exited with 0. A waiver lasts for its term, so the leader went on, and 1,522 confirmed writes were lost with its zone |
| Three zones, of which one had three voters of a group | An async file was no waiver there, so a host that had missed the change led on its own word. 515 confirmed writes were lost |
| Voters of release 7 | They ask for no quorum, and are taken to agree. By the simulator, one that has missed the change saves writes in one zone |

**Fix.** Every async file is a waiver, in any number of zones. And `admin.Group.CheckProtected` is the one proof that a group waits for its far voters: its leader says so, and a quorum has the files. While any voter is of release 7, all five must have them.
`apply`, `site return`, `rebalance` and `host remove` wait for that proof of each group that they have given far voters. If they have changed nothing, they may be repeating a run that failed, so they ask it of each group that serves. `status` and `site status` use it too.

**A wrong guess.** The first version compared the layouts' digests. But the digest leaves `second_site` out, so an async voter seemed to have the files. Adding it would make every voter of release 7 in an async fleet look out of date. So a voter now says whether it is async, and one of release 7 must have the very bundle.

**Not chosen.** Refusing `site return` while a group has voters of release 7: `upgrade` stops no host that a witness cannot spare, so such a fleet could be left in one zone for good.
A follower could take its word back once it has the new file. That changes the protocol, and the command would still have to wait.

**Cost.** `apply` takes one more look at the fleet in those cases, and fails after `--timeout`. A crossed group with voters of release 7 is not called protected while one is down, even if its files never changed.

**What is left.** With voters of release 7, files can still go back after the proof, or an idle heir's host can lack them (`TestOpenBugAVoterOfRelease7IsTakenToWaiveTheFarVoters`). A leader of release 7 cannot be changed, and taking its followers to disagree would stop an async fleet in the middle of its upgrade.

**Tests.** `TestTheEndOfAsyncIsNotDoneWhileNoLeaderIsKnownToHaveIt`, `TestAGroupIsNotProtectedWhileItsLeaderOrAQuorumMayLackTheFiles`, `TestAZoneDoesNotReturnWhileAGroupOfRelease7HasAVoterDown`.

## A file from before the second zone
**Found by** an independent tester (a model), at `7f459d6c`.

**How it showed.** A fleet in one zone, or with none named, came to two. One host was off meanwhile, or was later restored, and its voter led before it had fetched the new files. Up to 2,423 confirmed writes were lost with the first zone.

**Cause.** It was the old file that said whether it might be out of date (`Config.FarIsWaived`). Each fix had added one more kind of file to that.

**Fix.** `FarIsWaived` is gone. Every leader of a group with records needs a quorum's word before it does without far voters.
Two small rules go with that. A leader whose file stops asking for far voters goes on with those that it had until the quorum agrees, or a fleet on its way to three zones would pause while the file spreads.
And `CheckProtected` wants the leader's own files to be the latest, as `spec/waiver.pml` always did, since such a leader still says that it is protected.

**Not chosen.** Letting no voter lead that knows of a later version of the files. A restored host may not know of one yet.

**Cost.** A few bytes in each term's first appends and their replies. Followers send their first note of a term one append or heartbeat later. In the simulator, from a leader's freeze to the next saved write, in one zone, with 60 seeds each:

| median / worst, ms | before | after |
|---|--:|--:|
| busy | 156.4 / 162.2 | 156.4 / 162.2 |
| idle | 1,297 / 1,372 | 1,297 / 1,372 |

A new leader whose file asks for no far voter now waits while three voters' files still do, in any number of zones. That lasts until they have fetched it.

**Tests.** `TestALeaderThatMissedTheWestsReturnSavesNothingInTheEastAlone`, whose voters are now told nothing but that they have no far voters, and `TestALeaderThatIsFirstToNeedNoFarVoterGoesOnWithThem`, each with mutants.

## The same mistake in a witness
**Found by** reading, and then shown on real processes.

A witness's leader said that there was no first zone to count on the word of its own file. Its host missed the `apply` that named the zones. Once its zone had been given up, it let one restored data disk found an era, which served an overwritten value. A file that still marks the first zone lost would do the same.

**A wrong guess.** The first fix had it ask for the same waiver ([patch](../patches/a-witness-asks-for-a-waiver.diff)). That passed in the simulator, and failed on real processes: a waiver lasts for its term, and no command waits for a witness's leader to have the new file.

**Fix.** A witness's follower whose file names a first zone says so in every reply. A leader whose own names none then says that it hears no voter there, unless a quorum that answers has no such file. A voter that has stopped leading refuses a Read in every fleet, and the asker repeats it.

**Cost.** Two bytes in those replies, in two zones only. Automatic roll calls and new records wait while such a leader lacks that quorum.

**What is left,** by reading. Voters of release 7 say nothing.

**Tests.** `TestAWitnessLeaderWithAnOldFileDoesNotReviveAZoneThatWasGivenUp` and `TestAWitnessForgetsTheFirstZoneOnceAQuorumHas`, each with a mutant.

## The same mistake in seating and in roll calls
**Found by** reading, and then shown in the simulator by a second reader (a model). It has not been tried on real processes.

**How it showed.** The west had been given up, and one process had a file that named no first zone. In each of three ways a restored data disk then founded an era beside the west's old witnesses.

| that process | its mistake | now |
|---|---|---|
| a witness's leader | It seated empty disks in the east without marking them as unvouched, and cleared the mark of one that restarted | While `mayLackFirstZone` holds, it marks every claimant but a vouched voter that restarts at its own address |
| a witness's coordinator | The same, in a roll call | The same, if any respondent says that its file names a first zone |
| a data group's coordinator | It counted no data disks as missing, so one restored disk of each witness was enough | It needs two, if a witness's reply names a first zone |

**Not chosen.** Marking such voters in every fleet needs no word from anyone, but would add entries to every witness's log.

**Cost.** One field in a witness's answer to a survey, in two zones only, which release 7 ignores. If all of a group's hosts in the first zone are marked lost, and one of a witness's two there is down, the group now needs `recover` to restart. [A fix of that](a-group-that-had-left-the-first-zone-never-restarted.md) was undone.

**Tests.** `internal/lab/sim/oldplaces_test.go` has a scenario for each row, and each has a mutant.

## Three old files
**Found by** an independent tester (a model), at `87f8829a`.

**How it showed.** After the end of `"async"`, the first zone's three data hosts were restored from before it, and could not fetch from the witnesses. They waived the far voters, though those were seated and had the new file. Up to 3,636 confirmed writes were lost with the first zone.

**Cause.** The waiver is a quorum of files, and a restore takes files back.

**Fix.** A voter already asks the others of its group for their bundles, as it starts and every few seconds, to learn of removed users. If its own file asks for no far voter, it now takes those of a later bundle (`preferredBy.farSites`). A later file never waives any, and an older or split one is ignored, so no old host can hold a group up.

**Not chosen.** A follower's veto, with its file's version. It would end with the term, and the three elect a new leader once the far voters are cut off. And a leader that is vetoed does not know who is far, so it would stop.
Recording in the log that far voters are needed would close the rest. That is a new kind of entry, and was not tried.

**Cost.** A pointer is compared in each turn.

**A race,** which a tester (a model) found by reading. The folder's bundle was read twice, to forget the later file and to forget its bundle. A change in between left the file heeded for good, so a leader could wait for a zone that had been given up. `reviewLater` now reads it once. No test forces that race.

**What is left.** Three such voters still agree until one of them has heard of a later bundle, and a restart forgets it (`TestOpenBugThreeHostsWithOldFilesWaiveTheFarVoters`). A waiver that has been granted ends only once the leader has heard.

**Tests.** `TestALaterFileIsHeededUntilTheFolderHasGoneBeyondIt` and `TestALaterFileAddsFarVotersButWaivesNone`.
