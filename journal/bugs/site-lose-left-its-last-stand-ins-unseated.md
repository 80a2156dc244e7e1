# `site lose` said Done without seating its last stand-ins

**Found by** an independent tester (a model), on a Kubernetes cluster, at `6ff1c2a0`.

**How it showed.** The command started one more stand-in and ended. One node's loss could still stop a witness.

**Cause.** The scheduler had chosen another node than the plan, so the next look started another stand-in. That same look, which lacked the new one, was then taken to show that no step was left.

**Fix.** A look that has led to a change is never the last. While a stand-in has no node, the command reads the cluster every second, in place of every ten, so it soon goes by the real node.

**Cost.** More requests to the API server while a stand-in is Pending.

**Test.** `TestALossIsNotDoneBeforeItsLastStandInsServe`.
