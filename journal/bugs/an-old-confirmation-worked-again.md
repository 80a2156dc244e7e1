# An old confirmation worked again

**Found by** an independent tester (a model), at `07abe896`.

**How it showed.** The `site lose --confirm` of an earlier outage was repeated on restored disks, showed no plan, and lost 20 writes of 20. On Kubernetes, an earlier shrink's code retired a group that had sessions again.

**Cause.** Both names were digests of the terms alone, which are the same each time.

**Fix.** A take-over's name includes the revision of the files that record the sites, and the latest start among the processes that are left. So it changes with each loss and return, and also if those files have been rolled back. The codes from an operator's pod, for a shrink, for added witnesses and for `widen`, say when they were made. The folder records the last that it took, and takes only a later one that is under an hour old. The names of `recover`, `restore`, `discard` and the aliases' contests already depend on the evidence.

**Cost.** After an interruption, or a voter's restart, `site lose` shows a new plan. A code that was never used is still good within its hour, even if the shrink has been taken back in the pod, since the folder outside reaches no voter.

**What failed.** We first meant to use the groups' eras. A restored disk brings an old era back, and a voter that resigns stops showing its era, so the name could change between the plan and its confirmation. A counter of resizes in `fleet.toml` would have been unreadable after a rollback to release 7.

**Test.** `TestThePlansOfTwoOutagesHaveDifferentNames` and `TestAShrinksCodeIsGoodOnce`.

## What is left
On Kubernetes a code is good for its hour in any folder that has not taken it. `TestOpenBugAShrinksCodeWorksAgainInAnotherFolder` shows that.

The folder cannot do better. It reaches no voter, so it has the same files, code and clock whether or not the groups have been put to use again. Any fix must be in the cluster.

| design | state |
|---|---|
| the printed steps run `resize --dry-run` in the pod, by the new files, before they delete anything | written, and not kept. It comes after the manifests are applied, so it would only spare the pods, and it was not tried on a cluster |
| the pod lifts a finished shrink's bar only once its files show that the folder has taken that code | not built. The manifests would have to carry the bar's serial, and it does nothing for a second folder |
| the pod lifts no such bar until the code has lapsed | not built. It would end both cases, but the records would need the bar's time, and a grow would wait an hour after each shrink |
