# A zone was said to have returned while writes were still saved in the other alone

**Found by** an independent tester (a model), on a Kubernetes cluster, at `6ff1c2a0`.

**How it showed.** In two zones, `site return` said Done and `site status` showed no risk. The far voters were then cut off for 12 s, and the first zone was destroyed. 1,884 confirmed writes were lost.

**Cause.** Both commands went by the record in the ConfigMap. A kubelet passes that on about once a minute. Until then a leader took its far places for lost, and answered without them. A host that missed a bundle would do the same.

**Fix.** One check, in `sites/inforce.go`, says whether a group acts on the layout. Each of its processes that answers outside the lost sites must report the layout's digest, since any may lead next. The leader of a crossed group must report that the second zone has all its writes.
`site return`, `site lose` and `site drain` wait for that, and so do `rebalance` and `host remove` in two zones. Until then `site status` counts the group as one that could lose writes, and says why. The `placement` check of `status` now looks at the followers' layouts too.

On Kubernetes the digest is that of the record as it was written. The command's own view has the pods where they are now, and would never match.

**Cost.** The commands take longer, and one fails at its timeout if a voter that answers cannot get the files. The change then stays recorded.
To shorten the wait, the command annotates the pods, which makes a kubelet update their files at once.

**What was not chosen.** A leader could wait for any far voter that is seated, whatever its files say. But if a return were interrupted and the zone went dark again, the group would stop, and `site lose` would have nothing new to tell it.

**What is left.** A voter that is down during the return is not waited for, or one dead host would block it. That it could then lead on its old files was [another bug](a-leader-that-missed-a-return-saved-writes-in-one-zone.md).

**Tests.** `TestAZoneHasNotReturnedUntilEveryVoterActsOnThat` and `TestADrainOrALossIsNotDoneUntilTheVotersHaveIt`.
