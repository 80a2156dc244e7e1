# A leader that had missed `site return` saved writes in one zone

**Found by** an independent tester (a model), at `713d7c81`.

**How it showed.** In two zones, a host of the first was off, or frozen, while the second returned. Its voter started on the old files, and was elected before they had been fetched. The far voters were cut off for 4 s, and the first zone was destroyed. Up to 340 confirmed writes were lost.

**Cause.** A leader did without far voters on the word of its own file. `site return` cannot wait for a host that is down.

**Fix.** `voter/waiver.go`. A leader whose file marks the far places lost holds its answers until a quorum has agreed, in its term. A follower agrees in its replies to appends and heartbeats, if its own file asks for no far voter.
`site return` ends only once the leader and every voter that answers have the new file, so no later leader finds such a quorum. It waits for its files, or yields to a follower that hears the second zone.

**The same loss after `"async"`.** An independent tester (a model) found it at `ebfb41fc`. The first fix asked for a quorum only if the file marked the far places lost. A host that missed the change of `second_site` to `"sync"` led on its own word, and up to 646 confirmed writes were lost. Now `Config.FarIsWaived` is true of every data group in two zones whose file asks for no far voter, whatever the reason.

**What was not chosen.** The roster cannot tell a far voter that has been seated since the loss from one that was seated before, unless the file names generations. And after an interrupted return, `site lose` would have nothing new to say.
A leader that remembered its predecessor's word would forget it at a restart, and could not tell whether that word or its own file is the later.
A faster fetch only shortens the window.

**Cost.** `site lose` takes effect once three voters of a group have the file, and a heartbeat later. While the zone is lost, or a group in two zones is async or uncrossed, a new leader gets their word with its first commit. No other fleet sends anything new.

**What is left.** The word is sent only between builds of level 8, and an older voter is taken to agree. So the rule holds once all of a group's voters are upgraded (`TestOpenBugAVoterOfRelease7IsTakenToWaiveTheFarVoters`). A waiver lasts for its term, and `apply` does not wait for the leader as `site return` does: a leader that stays in office without the new file goes on as async, and `status` does not call its group protected. `CatchUp` still waits 2 s for each dark host, which now costs only time.

**Tests.** `TestALeaderThatMissedTheWestsReturnSavesNothingInTheEastAlone` with two mutants, `TestALeaderThatMissedTheEndOfAsyncSavesNothingInTheEastAlone` with one, `TestAnyFileOfTwoZonesThatAsksForNoFarVoterIsAWaiver`, and `spec/waiver.pml`.
