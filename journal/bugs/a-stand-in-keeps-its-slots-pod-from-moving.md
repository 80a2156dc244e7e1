# A stand-in keeps its slot's pod from moving

**Found by** an independent tester (a model), on a Kubernetes cluster of two zones, at `b3022ba2`.

**How it shows.** A far voter's node died for good, in a zone of three data nodes. After `site lose` and `kubectl delete node`, the slot's pod stayed Pending for lack of free ports, and `site return` timed out.

**Cause.** A stand-in has its slot's host ports, and prefers a node with no voter of its group. Here that was the only node that the slot's own pod could use.

**Open.** Deleting the stand-in's StatefulSet let the pod start, and `site return` then ended in 7 s with no failed request. Two fixes were considered, and neither was built:

- Give stand-ins ports of their own. That needs a second range of host ports, which users' firewalls would have to allow.
- Have `site return` stop the stand-in first. That breaks its rule that a group never has fewer voters than before.

**Test.** `TestOpenBugAStandInTakesThePortsThatItsSlotsPodNeeds`.
