# `--zones prefer` on a live fleet removed all spreading

**Found by** the first run of the manifests on real kubelets.

**How it showed.** kubectl only warned, and the one spread constraint that was left had no selector.

**Cause.** `kubectl apply` merges that list by `topologyKey`, which both constraints shared.

**Fix.** Loose zones are a preferred anti-affinity, with no constraint. [The lab's entry](../kubernetes-lab.md) has the options.

**Test.** The scene "prefer zones" of `TestChangesOnTheHostsNetwork`.
