# Stand-ins were pinned to a zone that had no node for them

**Found by** an independent tester (a model), on a Kubernetes cluster, at `6ff1c2a0`.

**How it showed.** With `--witness-nodes`, a zone lost all its nodes of one kind. `site lose` of those nodes left the stand-ins Pending, and the fleet stayed down.

**Cause.** The plan took every node for fit for both kinds of voter, and a stand-in is confined to the zone of its planned node.

**Fix.** The command compares each node's labels with the rules that the pods have, and plans only for nodes that those allow. It also considers nodes that have no voter yet, if their taints allow.
Without those, a second zone with only a spare data node left would have had its stand-ins put in the first.

**What failed.** At first a spare node ranked as silent, since no process answers there. On the cluster the plan then shared a busy node, needed a fifth voter, and gave a zone three. A spare now ranks as up, since it has no taint.

**Cost.** None. The plan does not know whether a node has room for the pod.

**Tests.** `TestAStandInTakesASpareNodeBeforeItSharesOne`, `TestAStandInIsPlannedOnlyForANodeThatTakesItsKind` and `TestANodeTakesOnlyTheVotersThatTheManifestsAllowThere`.
