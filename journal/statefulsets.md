# One StatefulSet for each voter
<!-- topic: Kubernetes -->

On Kubernetes each of a group's five voters needs a stable name, a volume, and the certificate for its own slot.

A StatefulSet for each group is the usual shape, but its pods share one template and so one Secret: every voter would hold the keys of all five
slots, and one stolen pod could claim a quorum. The price of a set for each voter is that Kubernetes would roll five sets at once, so the update
strategy is `OnDelete`.

The manifests come from a template because `k8s.io/api` in the binary would run its initialisers in every voter; it is used by a test only.
