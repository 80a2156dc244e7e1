# A bad image takes the last operator's pod

**Found by** an independent tester (a model), on a Kubernetes cluster of two zones, at `b3022ba2`. It was seen once.

**How it shows.** With one zone lost, `upgrade --manifests` was given an image that cannot be pulled. It stopped before any voter, but both operator's pods were gone, so `status` and `site` had nowhere to run. A rollout of the old image brought one back.

**Cause.** Each operator's pod needs a zone to itself. The new one cannot be scheduled while the old one runs, so `judgeOperators` deletes the old one before anything has run the image.

**Open.** The image would have to be tried in a pod of another kind, or the two pods allowed to share a zone. Both change the manifests or the rights that a rollout needs, and neither was built. The voters serve throughout, and the way back needs no operator's pod.

**Test.** `TestOpenBugARolloutBesideALostZoneGivesUpItsLastOperatorsPod`.
