# A finished upgrade kept a lost zone from returning

**Found by** an independent tester (a model), on a Kubernetes cluster of two zones, at `b3022ba2`.

**How it showed.** The first zone was lost, the fleet was upgraded from release 7, and `upgrade --finish` passed, since stand-ins held every lost slot. The zone's pods booted on release 7, and were refused.
`site return` waited for them, and the rollout left them out until the return. Writes stayed in one zone.

**Cause.** A rollout updated such a slot's StatefulSet, but replaced only the stand-in's pod.

**Fix.** The slot's wave also deletes its own pod, if that is outdated and not ready. The deletion is graceful, and is not waited for, so the new pod starts only once the node has confirmed that the old one has stopped.
A ready pod is left alone, since a return may have seated it. A slot with no stand-in needs nothing, since `--finish` refuses while it is vacant.

Refusing `--finish` while a site is lost was not built: a zone that never returns would then hold the upgrade up.

**Cost.** One more listing for each stand-in. A dead node's pods look ready for 50 seconds, so a rollout in that time may have to be repeated.

**Test.** `TestARolloutDeletesTheOldPodsThatStandInsHaveRelieved`.
