# An upgrade on Kubernetes exited 0 when it failed

**Found by** the first run of the manifests on real kubelets.

**How it showed.** A tag that the nodes lacked took `operator-0` down at once, and the manual's loop ended with status 0. Two voters that were evicted meanwhile took the bad image too.

**Cause.** The loop ended in `|| break`, and the manifests were applied to every StatefulSet before its first wave.

**Fix.** `muster upgrade --manifests` applies one wave at a time, and a second operator's pod tries the image first. [The lab's entry](../kubernetes-lab.md) has the options.

**Test.** The scene "bad images" of `TestChangesOnTheHostsNetwork`.
