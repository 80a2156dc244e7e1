# Commands counted fewer zones than `status`

**Found by** [a second reading](../runs/a-second-reading-of-three-late-fixes.md) of two earlier fixes.

**How it showed.** With loose pods of every data group in one zone, and the witnesses' in others, `status` failed `placement`. Yet `form`, `move`, `resize`, `migrate` and `restore` put sessions there, and that zone could take saved writes with it.

**Cause.** The two shared the test of one group, but each chose the groups, counted the zones and made its exceptions by itself. Each earlier fix copied one more part of `status`.

**Fix.** `admin.JudgePods` has all of that, and judges the whole fleet. `CheckPlaced` looks at whichever groups and witnesses its caller has not, so no caller can give it too few.

**Cost.** On Kubernetes those commands take one more look, at the witnesses. A crowded witness now stops them too. `status` can fail while an interrupted `site return` has left stand-ins, where it gave no verdict.
On fewer than three nodes with no zones, `status` still gives none, and the commands still refuse loose pods.

**Test.** `TestCommandsRefuseThePodsThatStatusFails`.

## A pod that is down
This came from reading. Only a pod that runs says which zone it is in. So with loose pods in zones a, a, b and c, and the fifth down, `status` gave no verdict, and the commands went ahead.
In a group that serves, such a pod now counts as one whose zone is not known, and so may be the third. A group that does not serve is left out, since `form` meets pods that have yet to start.

**Cost.** A fleet that was made with `--zones prefer`, and is spread well by chance, fails `placement` while a pod is down, and those commands refuse it meanwhile. The test is `TestUnpinnedPodsPassPlacementOnlyWithProof`.
