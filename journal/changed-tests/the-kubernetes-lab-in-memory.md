# The Kubernetes lab runs in memory, and not on every machine

A reader that wrote none of these changes read them, and ran no cluster. No time limit or rate has changed, and neither has the checker.

| change | verdict |
|---|---|
| The nodes' disks are in memory (`36b5e93`), since [two upgrades failed on a busy machine](../kubernetes-lab.md#the-lab) | **Easier.** The cause was containerd's syncs, but the voters' volumes moved too, so no voter in the lab waits for a disk. Only the containers' files needed to move |
| `.ci/run` skips the lab below twelve cores | **Easier.** Such a machine used to run the lab, or fail if it could not. It now prints a line, and passes with no cluster |
| A kubelet that fails is started again (`36b5e93`) | As strict on Muster. A service manager does the same |
| The lab cleans up after repeated signals (`69bf969`) | It changes no check |
| [Two bad images follow each other](two-bad-images-follow-each-other.md) | **A little easier** |
