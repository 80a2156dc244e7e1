# Stand-ins waited on a dead spare node

**Found by** an independent tester (a model), on a Kubernetes cluster of two zones, at `b3022ba2`.

**How it showed.** The second zone's three data nodes died, one of which had no voter. `site lose` of the other two put both stand-ins on it. The group stayed down, and a second run said only that it was not serving.

**Cause.** Kubernetes calls a dead node ready for 50 seconds, and nothing of ours answers on a spare node, so the plan cannot tell. A slot that has a stand-in outside the lost sites gets no other.

**Fixed in part.** While a group does not serve, the command names a silent process, its node, and the `site lose` that mends it (`TestALossThatWaitsForAStandInNamesItsNode`).

**What is left.** The stand-in does not move by itself (`TestOpenBugAStandInOnADeadSpareNodeIsNotMoved`). Two fixes were considered, and neither was built:

- Distrust spare nodes. That [was the rule once](stand-ins-were-pinned-to-a-zone-with-no-node-for-them.md), and gave a zone three voters.
- Replace a silent stand-in whose node is not ready. It may have been seated and have the latest disk, and a stopped group cannot say. This needs proof that its pod has never run.
