# The operator's pods kept an old fleet.toml

**Found by** an independent tester (a model), on a Kubernetes cluster of two zones, at `b3022ba2`.

**How it showed.** `second_site` went from `"async"` to `"sync"`, by `restart --manifests`. The voters changed, but `status` went on failing `placement`. Once the first zone was destroyed, `site lose` showed no plan, and the fleet stayed down.
After the opposite edit, a plan said that nothing could be lost.

**Cause.** Those commands decide in the operator's pods, which mount the file by `subPath`. Kubernetes never updates such a file. An annotation restarted the pods, but it held the layout's digest, which leaves out the settings.

**Fix.** The annotation is a hash of the mounted files themselves, so there is no list of the settings that matter. No voter's pod has it.

**Cost.** Any edit, even of a comment, restarts the operator's pods at the next apply, and ends a command that runs in them.

**Test.** `TestAnyEditOfTheFilesReplacesTheOperatorsPodsAndNoVoter`.
