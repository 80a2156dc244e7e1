# An old stand-in held its successor's ports

**Found by** an independent tester (a model), on a Kubernetes cluster of two zones, at `8efbca6e`. Nothing was lost.

**How it showed.** A far node died for good, and its stand-in went to the zone's other data node. The zone was later given up, and the slot got a second stand-in in the first zone.
When the zone booted, `site return` planned a third on that same node. Its pod stayed Pending for lack of free ports, and the zone stayed lost.

**Cause.** The first stand-in had booted with its node, and was refused. [Former stand-ins](recalled-stand-ins-ran-on.md) were stopped only once the newest served.

**Fix.** Before it recalls a slot, the return stops all of that slot's stand-ins but the present one. It does so only if the group serves, and the present one holds the slot, so it never stops a voter. Their volumes stay.

**Cost.** One more change of the record for each recall.

**What is left.** A stand-in that holds its slot is never stopped, so it can still [keep another pod of that slot from its node](a-stand-in-keeps-its-slots-pod-from-moving.md).

**Test.** `TestARecallFirstStopsEarlierStandInsUnlessOneMayHoldTheSlot`.
