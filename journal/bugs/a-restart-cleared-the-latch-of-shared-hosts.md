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
