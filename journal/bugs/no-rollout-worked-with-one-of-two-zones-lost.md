# No rollout worked while one of two zones was lost

**Found by** an independent tester (a model), on a Kubernetes cluster, at `6ff1c2a0`.

**How it showed.** `restart --manifests` stopped at the operator's pods, one of which was Pending. `upgrade` has the same code.

**Cause.** Each of those pods needs a zone to itself, and the rollout waited for both. It also asked only `operator-0` about the voters.

**Fix.** While a site is lost, one of them may have no node. The rollout then deletes the other if that is out of date, since its StatefulSet would wait for ever. It asks whichever pod answers.

**What was not chosen.** The two pods could share a zone if they must. They would stay together after the return, and that zone's loss would leave no pod from which to take over.

**Cost.** With one zone left, an image that cannot run takes the only operator's pod. A rollout of the old manifests mends that, and no voter is touched.

**Test.** `TestARolloutBesideALostZoneNeedsOnlyOneOperatorsPod`.
