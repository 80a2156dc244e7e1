# Three restored hosts lost writes once the other two restarted, or if sharing was accepted

**Found by** an independent tester of the fixes (a model).

**How it showed.** Two of five hosts that also carried the witnesses were cut off. The others saved 100 keys, and were restored. The witness latched, but a restart of the two cleared that, and the fleet served without the keys. With sharing accepted it never latched.

**Cause.** The latch rested on seeing a survivor alive, so no disk had the evidence.

**Fix.** A witness's voter on shared hosts keeps a *split* in its manifest, from when three voters may be going on without the others until it hears a leader again. A survey that finds one latches. [The design](../witnesses-beside-data.md) says which splits count where.

**Not chosen.** Comparing the logs' lengths: two followers lag in an honest power cut too.

One form of the script still loses the keys. It stops two hosts at the instant of the snapshots, so all five disks are as a power cut at that instant would leave them. That is [the limit](../../docs/limits.md#witnesses-that-go-back-too), and only `roll_call = "manual"` or separate hosts avoid it.

With sharing accepted, the first tester's script for restored hosts passes, and the one for clones still forks. It switches the route at once, so the survivors see what a restart of three processes would show. Latching on that is the rule for unasked sharing, and would leave acceptance no meaning.

**Cost.** Three shared hosts that lose power while a fourth runs on need `recover`, even if sharing is accepted. So does a power cut while one host is cut off. Promise 5 goes before promise 4 there. Manifests and surveys have a new field, which older builds ignore.

**Test.** `TestVotersThatWereCutOffFromSharedHostsRememberItThroughARestart` and `TestASnapshotOfThreeSharedHostsRemembersThatTheyRanAlone`. The tester's script passes with the two hosts restarted after the latch.

**A second reader (a model) checked the limit's proof, by reading.** It holds if the two hosts stop at the instant of the snapshots, or too shortly before for a leader to tell. That was the deleted script's run, so it stays deleted. The limit's test puts whole witnesses back, and has no shared hosts.
The entry had covered any two stopped hosts. But if they stopped earlier, the snapshots can show it, and a fleet that shares unasked does latch. One that has accepted sharing restarts by choice, so that case is back in the known issues.

## Acceptance no longer weakens the latch

Two losses stayed open in a fleet that had accepted sharing: a quick switch to clones of three hosts, and three hosts restored while two stayed down. On Kubernetes such a fleet had no latch at all, since a voter judged sharing by addresses, and each pod has its own. Nobody had listed that.

**Fix.** Acceptance now only permits the layout. Every witness that shares, or whose fleet says that it may, has [the strict rule](../witnesses-beside-data.md#one-rule-for-all-who-share).

**Tests.** `TestAQuickSwapOfThreeSharedHostsLatches` and `TestThreeSharedHostsThatAreRestoredWhileTwoAreDownLatch` were the open bugs' tests. `TestOnlyAFleetOnSeveralMachinesMayShareThem` has the pods, and `TestWitnessesThatShareHostsLatchWhenThreeOfThoseStartAgain` both ways out, on real processes under load.

## Five ways to forget a split

Two new testers (models) found these in the strict rule. In each, three hosts were restored, and the witness restarted without a saved write. The last was shown up to the missing latch, on real processes, and the others in the simulator.

| what happened | cause | fix | test |
|---|---|---|---|
| the leader's disk was replaced by an empty one | only the leader stored the split | it tells its followers, which store it too | `TestSharedHostsThatRanAloneRememberItWithoutTheirLeadersDisk` |
| the snapshots followed an election | a new leader gave silent voters the benefit of the doubt, and cleared the split | only a fourth voter that has answered clears it | `TestSharedHostsThatRanAloneRememberItThroughAnElection` |
| two disks had stalled | their voters answered heartbeats, and so counted | a voter counts only if it also stores the log | `TestSharedHostsRememberThatTheyRanBesideTwoStalledDisks` |
| a copy went file by file across a shutdown | it had a final notice beside a shorter log | the notice says where its log ends | `TestNoticesThatWereCopiedBesideShorterLogsDoNotVouchForSharedHosts` |
| two hosts had been upgraded, and one of `edbca18c` coordinated | that heeds only a split marked `unseen`, which upgraded voters no longer wrote | every split has the mark | `TestAnOlderCoordinatorHeedsASplitThatUpgradedHostsRemember` |

The leader's word travels in the `Reject` field of appends and heartbeats, which `edbca18c` ignores. A spare bit of the pace byte would not do, since that release compares the whole byte. The word has three values, because a new leader that said "no split" would clear its followers' too.

**Cost.** Two voters that lag for a second and a half count as a split, so a power cut just then needs an operator. An upgraded follower of an older leader hears no word, and keeps a split until an upgraded voter leads.

**What is left.** A leader takes 1.35 s to notice the two, so snapshots from within that time show nothing. A shorter wait would only narrow that, and would latch every power cut that is not quite simultaneous. And if three shut down, are copied, and then go on alone by an operator's `recover`, their copies and the two old disks are just those of a planned shutdown. The limit now names both.

## Three more, from a second reader

A model read those mends, and tried the limit's edges in the simulator. The limit said that the other two must have stored nothing after the snapshots. That was false twice, and in neither case did its proof apply, since the disks had evidence.

| what happened | fix | test |
|---|---|---|
| the two ran on for under a second after the snapshots. Only a record of progress showed a disk that had gone back: 0.7 s passed, and 1.5 s latched | a survey has each log's commit index. Three disks that end before one count as a split | `TestThreeSharedHostsThatLackACommitOfTheOtherTwoLatch` |
| after cold snapshots all five promised, and the two died before they had the founding. No operator took part | a ballot latches if three of its promisers have gone and left no promise, whatever notices they have | `TestColdSnapshotsOfSharedHostsLatchBesideTwoThatOnlyPromised` |
| a notice named only an index, so it vouched for a longer tail of an earlier term (by reading) | it names the term too | `TestANoticeVouchesOnlyForTheLogThatItNames` |

**Cost.** Three shared hosts that stop between the first promise of a roll call and their own need an operator. So may a power cut during a handoff, if the learner and two voters lag. A voter of `edbca18c` reports no commit index, and as coordinator applies neither rule.
