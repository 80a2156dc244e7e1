# A restart on Kubernetes waited for an unformed witness

**Found by** an independent tester of the fixes (a model).

**How it showed.** `resize --files-only` added a witness. A group that restarted then waited until the operator's pod had formed it.

**Cause.** [On hosts](a-grow-gave-groups-to-witnesses-that-were-not-formed.md) a grow publishes twice. The operator's pod cannot publish, so on Kubernetes the witness got its groups at once.

**Fix.** The same two publications, both made outside the cluster. Each needs a code from the pod: first that the voters can read `formed_witnesses`, and then that the witnesses serve.

**Not chosen.** A voter cannot skip an unformed witness. It looks like one that is cut off, on which a recover may have founded an era.

**Cost.** A grow that adds witnesses takes five steps on Kubernetes, in place of two. A script of the old steps fails at its first, with nothing changed.

**Test.** `TestPodsRestartWhileAGrowHasYetToFormItsWitness`. `TestPodsFollowAResizeFromTheManifests` takes all the steps. Both use the rig's pods, not a real cluster.
