# A rollout waits for a pod that has gone

**Found by** CI, in one run of `TestSitesOnThePodNetwork`, before any release had it.

**How it showed.** `muster restart --manifests` stopped, since `kubectl delete` had waited two minutes for the third pod of a wave. That pod's successor was by then two minutes old, and ready.

**Cause,** inferred from those ages. kubectl waits for each pod in turn, by name. If a StatefulSet makes the pod anew just as that wait begins, it watches the successor.

**Fix.** The command waits by itself, until the old UIDs have gone.

**Test.** `TestSitesOnThePodNetwork` and the lab's upgrades use the new wait. None forces the race.
