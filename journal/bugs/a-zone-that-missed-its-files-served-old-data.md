# A zone that had missed the files which hold it back served old data

**Found by** an independent tester (a model), at `87f8829a`.

**How it showed.** The link between two zones failed before the zones were named, or during the last step of the first zone's `site return`. `site lose` of the second zone said that nothing could be lost. After a power cut in the first, one data host booted on an old snapshot, and served an overwritten value beside the zone that had been given up.

**Cause.** A witness waits for the first zone only if some voter of its quorum has [a file that names one](a-leader-that-missed-a-return-saved-writes-in-one-zone.md#the-same-mistake-in-a-witness). Here none in the second zone had. `checkHeldBack` went by the operator's file alone.

**Fix.** The folder that sends such a change lists the witnesses' hosts that it missed, in `untold`. Any later change that reaches a host takes it off. `site lose` refuses while those hosts have a quorum of a witness in the second zone. The operator then switches that zone off and names its voters to `recover --all`, which worked in both cases on real processes.

**Cost.** The folder does not see a host fetch the files by itself. So unless `muster apply`, `site return` or another change follows, the list stays, and a later loss of that zone takes `recover`.

**Not chosen.** Refusing unless the folder knows that the files did arrive: no folder of release 7 knows that, nor any other operator's, so most take-overs would be refused.
Having the first zone's witness voters remember what the second's said: only a leader hears that, and a power cut would erase it. It belongs in the witness's log, and that change of format was not tried.

**What is left.** By reading, another operator's folder has no such list, a command that is killed before it has tried every host writes none, and neither does Kubernetes.
And the tester showed that witness voters of release 7 do not wait, whatever their files say. Refusing those would take `site lose` from every fleet that is in the middle of its upgrade, and was not tried.

**Tests.** `TestAFolderRemembersWhichWitnessesMissedTheFirstZone` and `TestAZoneThatMissedTheFilesWhichHoldItBackIsNotGivenUp`. `TestOpenBugAZoneThatNeverHeardOfTheFirstIsRevivedByOneOldDisk` shows what is left.

## A list that outlasted the return
**Found by** an independent tester (a model), at `8efbca6e`.

**How it showed.** The link failed in the last step of the first zone's `site return`. It was mended, and the command was repeated and said Done, but `untold` stayed. When the second zone was later destroyed, the plan of `site lose` said that nothing could be lost, and the confirmed command refused.

**Cause.** Only an offer of the files clears the list, and a repeat publishes nothing. And `checkHeldBack` ran only just before a witness's restart.

**Fix.** `site return` ends by offering the files again if any host is listed, and names those that still are. The plan runs that check too, and then says only that there will be no take-over, and why. Such a plan has another name.

**Not chosen.** Refusing with no plan to confirm. The way out is `recover --all`, which needs the stand-ins that only `site lose` starts.

**Tests.** `TestARepeatedReturnFindsThatUntoldHostsHaveTheFiles` and `TestAPlanSaysThatItsTakeOverWillBeRefused`.

## A revoked host left the list
**Found by** that tester, by reading. A revoked host is offered nothing, so it did not count as missed. Revoking one of four untold hosts ended the refusal, though the other three had missed that too, and still made a quorum with it.

**Fix.** A revoked host counts as missed while it is a witness's home. **Test.** `TestARevokedHostOfAWitnessStaysUntold`.
