# Accepted sharing latches too

The test of three shared hosts that start again, in `test/sites`, withdrew the acceptance, awaited the latch, and ended it by accepting again. Acceptance [no longer ends a latch](../witnesses-beside-data.md#one-rule-for-all-who-share). `TestWitnessesThatShareHostsLatchWhenThreeOfThoseStartAgain` now leaves it in place, and runs under a checked load. It still requires an unaided restart after a whole power cut, the latch, and a plan that puts the records in doubt. It ends one latch with `--not-restored`, and a second without.

The simulator's scenarios that ran for both kinds of sharing run for the one that is left.

The drill `drain` then failed: it kills a witness's majority, and requires a restart with no operator. The rig's fleets on a network give each voter a name of its own, so their voters always took the witnesses to be apart. They had accepted sharing only so that `manifests` would run. That line now turns the latch on, so the rig leaves it out, and gives `manifests` the flags for witnesses that are apart. A witness's pod is told of a node of its own, so that `status` agrees. No scene, seed or expectation has changed. The fleets of `test/sites` do share hosts, and keep the line.

**A second reader (a model) agrees.** The old test ended its latch by a rule that lost writes. The new one requires more, and now also an unaided restart after three hosts have shut down. The rig's voters were `Apart` before and are so now, so the drills are as strict as they were.
But the drill's failure was real news: a fleet with `witness_hosts = []` does need an operator for that scene, as the changelog says. And no test runs pods that have accepted sharing. Only `TestOnlyAFleetOnSeveralMachinesMayShareThem` shows that they get the rule.

## A later reading

A third model agrees that the drill hides no fault: its scene is [a limit](../../docs/limits.md#a-crash-of-three-shared-hosts) for a fleet that shares, and the drill's fleet does not.
The gap was real, though. If the manifests had dropped the acceptance, such pods would have gone on after a restore of three nodes, and no test would have failed.
`TestPodsThatShareNodesLatchWhenThreeOfThoseStartAgain` now starts them from the manifests, and requires the latch.
