# A replaced stand-in had no zone

**Found by** an independent tester (a model), on a Kubernetes cluster of two zones, at `b3022ba2`.

**How it showed.** A witness had a stand-in in the second zone, and that zone died. `site lose` refused, since the stand-in "may have the latest disk", and the fleet stayed down.

**Cause.** The command gives the slot a new stand-in, and the cluster's record kept the nodes only of present homes. The roster still seated the old one, whose address then had no zone. A take-over must hear from each such place outside the second zone. On hosts, an address names its machine, so this could not happen.

**Fix.** The record keeps the node of every pod of a lost site until that site returns, and a silent holder is looked up there. The take-over's rule has not changed: an old stand-in in the first zone still has to be heard.

**Cost.** One line of the record for each replaced stand-in. A record that has dropped the line already does not get it back.

**Tests.** `TestAReplacedStandInKeepsItsPlaceUntilItsSiteReturns` and `TestASilentHolderThatIsNoHomeIsInTheZoneOfItsNode`.
