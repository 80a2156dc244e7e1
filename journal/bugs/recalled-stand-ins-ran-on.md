# Recalled stand-ins ran on

**Found by** an independent tester (a model), on a Kubernetes cluster of two zones, at `b3022ba2`.

**How it showed.** A zone returned without two of its nodes, whose slots got new stand-ins in that zone. The former ones kept running, unready, with their ports and memory. `status` advised `rebalance`, and a later `recover --all` offered to seat one.

**Cause.** A host stops a process that its files no longer list. On Kubernetes, a stand-in's StatefulSet was deleted only when its slot returned home.

**Fix.** A return's last change names each slot that serves at a stand-in in its home's zone, and the command deletes that slot's other stand-ins. It goes by what serves, so a repeated command does it too.
Deleting them when the new one starts would leave the group a voter short. Their volumes stay until the slot returns home, as they did.

**Cost.** One more call of `kubectl` for each namespace.

**Tests.** `TestARecalledStandInIsStoppedOnlyOnceItsSuccessorServes` and `TestStoppingFormerStandInsSparesThePresentOne`.
