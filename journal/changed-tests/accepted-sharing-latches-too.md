# Accepted sharing latches too

The test of three shared hosts that start again, in `test/sites`, withdrew the acceptance, awaited the latch, and ended it by accepting again. Acceptance [no longer ends a latch](../witnesses-beside-data.md#one-rule-for-all-who-share). `TestWitnessesThatShareHostsLatchWhenThreeOfThoseStartAgain` now leaves it in place, and runs under a checked load. It still requires an unaided restart after a whole power cut, the latch, and a plan that puts the records in doubt. It ends one latch with `--not-restored`, and a second without.

The simulator's scenarios that ran for both kinds of sharing run for the one that is left. No second reader has checked this yet.

The drill `drain` then failed: it kills a witness's majority, and requires a restart with no operator. The rig's fleets on a network give each voter a name of its own, so their voters always took the witnesses to be apart. They had accepted sharing only so that `manifests` would run. That line now turns the latch on, so the rig leaves it out, and gives `manifests` the flags for witnesses that are apart. A witness's pod is told of a node of its own, so that `status` agrees. No scene, seed or expectation has changed. The fleets of `test/sites` do share hosts, and keep the line.
