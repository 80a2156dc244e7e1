# No rollout worked after an unfinished return

**Found by** an independent tester (a model), on a Kubernetes cluster of three zones, at `8efbca6e`. Nothing was lost.

**How it showed.** A lost zone booted but for one node, so `site return` seated some homes, and timed out. `restart --manifests` then stopped at a stand-in that was "Running, and not ready".

**Cause.** A rollout chose a slot's pod by the site's mark. The zone was still marked as lost, so it replaced the stand-in, and waited for that to serve, though the home had the slot again.

**Fix.** A wave replaces the home's pod if the slot was last seen to serve there. It asks again while it waits, since an earlier rollout may have left that pod down.
The relieved stand-in gets the new form too, and is not waited for. The lost site's slots that have no stand-in are still left out, as the command says.

**Cost.** A wave with a stand-in asks its groups for their status more often.

**Test.** `TestARolloutReplacesThePodThatServesAfterAnUnfinishedReturn`.

The tester's script starts a fixed node, so its return sometimes seats no home, and then it passes without meeting the fault. The copy that checked the fix starts the node of the first witness's voter in that zone.
A second reader (a model) found it as strict: the rollout and the verdict are the same. Its further steps, which finish the return, do not count in its exit status.
