# A shrink that ended while a site was lost made every pod crash at its next start

**Found by** an independent tester (a model), on a Kubernetes cluster, at `6ff1c2a0`.

**How it showed.** Between a shrink's steps, a power cut left a zone dark, and `site lose` gave the emptied group a stand-in. Once the shrink's manifests were applied, every pod that started said "second_homes lists a slot that is not in service". `site return` failed too.

**Cause.** A pod's configuration comes from two ConfigMaps, which different commands write. Each was sound, and the pair was not.

**Fix.** `Config.On` leaves out the second homes of slots that are not in service. That was the only check which the manifests could make a sound record fail. The next `muster site` that changes anything deletes those stand-ins.
The operator's pod decides that, since the folder outside may be an old copy. A change is refused if that folder lacks a group which is to keep its stand-ins.

**What was not chosen.** `resize --files-only` could read the record and refuse. But the site can be lost between that step and the apply.

**Cost.** None. Pods of release 7 still refuse such a pair.

**Tests.** `TestAShrinkBesideAStandInLeavesFilesThatAVoterStartsOn` and `TestTheNextChangeStopsTheStandInsOfARetiredGroup`.

**Two related cases were tried on a cluster, and showed no bug.** A restore between a shrink's steps left the emptied group with no hash slots, and the shrink then ended. A grow that began with one of two zones lost waited for its pods, and ended after `site return`.
