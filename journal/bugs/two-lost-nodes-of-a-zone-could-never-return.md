# Two lost nodes of a zone could never return

**Found by** an independent tester (a model), on a Kubernetes cluster of two zones, at `8efbca6e`. Nothing was lost.

**How it showed.** Both data nodes of the second zone died, and were lost by name. They booted, and `site return` of either timed out, again and again. Writes stayed in the first zone.

**Cause.** A node's return recalls the other node's stand-in onto it. A site stays lost until the last step of its return, and a stand-in's pod was barred from every lost node. So the pod stayed Pending.

**Fix.** A stand-in is never barred from the node that was planned for it. The record names that node, so this also holds when a repeated command or a rollout makes the StatefulSet.
The other way was to mark the node as in service before the recall. A return that then failed would have left the record saying that it had returned.

**Cost.** None. The two returns now take 7 s and 5 s.

**Test.** `TestAStandInMayRunOnTheReturningNodeThatWasPlannedForIt`.
