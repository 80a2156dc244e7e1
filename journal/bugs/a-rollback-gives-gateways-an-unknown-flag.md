# A rollback on Kubernetes gave the gateways an unknown flag

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** `muster manifests` with the image of `85a9e87a` passed `--replicated`, on which that release exits.

**Cause.** The manifests are the same for any image.

**Fix.** They pass that setting in the environment, which the old release ignores.

**Cost.** None. An operator must still leave out any newer `--udsf-flag`.

**Test.** `TestAGatewaysReplicasAreOneInstance`.
