# A real cluster in the tests, and what it changed in the manifests
<!-- topic: Kubernetes -->

## The problem
The manifests had only been checked against Kubernetes' types. Their first run on real kubelets found the faults below.

## The lab
kind and k3s need images from a registry. The lab instead runs the control plane, and a kubelet and containerd for each node, as plain processes in namespaces. Nine nodes are ready in about 10 s on three cores.

- **The steps come from the manual's page,** so the two cannot drift.
- **The load is the drills' recorder,** and their checker judges it, so no second checker was written.
- **Each test has its own cluster,** and they run side by side. A shell script owns the namespaces, and cleans up on the signal that its parent's death sends, so even SIGKILL of the test leaves no cluster.
- **CI runs it alone.** One cluster under load takes 2.6 cores. With three clusters and a compiler on three cores, every voter of one fleet was unready, and we stopped that run. A machine with fewer than three cores skips the lab, and CI does below twelve, to save time.
  On 32 cores, shared with other work, all five clusters took 263 s and checked 135,000 operations.
- **The nodes' disks are in memory.** At first they were not, and on a busy machine pods stayed `Terminating` for over two minutes, which failed two upgrades. containerd timed out meanwhile, and unmounting an overlay syncs the whole file system under it.
- **A new control group has the weight of one thread,** so the lab raises its own.

## Witnesses
They have a namespace of their own. Labels reach only the backup tools that we know of, while a backup of the fleet's namespace cannot include another. Pod security is set by namespace too, and witnesses need the host's network, since nothing fences them.

Data voters on the pod network leave no evidence of death, so at first they returned unaided only with `roll_call = "fenced"`. That lets three copies replace three paused originals, so `init` does not choose it silently. The network follows that setting. [A pod's list of boot keys](pod-lineage.md) now gives evidence.

## Upgrades
| option | |
|---|---|
| mend the shell loop | every StatefulSet still changes at once, so an evicted pod takes the bad image |
| a controller in the cluster | it needs rights over the fleet's Secrets, and is itself upgraded |
| **`muster upgrade --manifests`, which drives kubectl** | chosen. `kubectl apply -l` changes one wave's StatefulSets, and Kustomize can sit in the pipe |

Voters that do not serve go first. Otherwise a rollback would refuse to begin, because of the very voter that it has to mend.

Once, by hand, it took three groups from the manifests and image of 939c3e24 to these, in 53 s with a watch of 1 s.

## The operator's pod
The StatefulSet has a second pod, in another zone, and [neither now has a volume](kubernetes-sites.md). Kubernetes updates that one first, which also keeps a bad image from `operator-0`.

## Evictions just after a node has died
| option | |
|---|---|
| survivors report unready | it is untrue, and takes them out of the clients' Service |
| a `preStop` hook that waits for the group | it can only delay, and it would also delay every deliberate stop |
| a webhook in the operator's pod | it opens a port beside the key that signs orders |
| **two guards that ask `/readyz`** | chosen. They need no credential. Each is its own webhook, since one Service would go on sending calls to a dead node |

## The reason in `kubectl describe`
A kubelet drops the body of a failed HTTP probe. An exec probe's output is shown, but that starts a process in every pod every five seconds. Writing events would give voters a token for the API.
A kubelet does show the body of a *successful* probe whose status is from 300 to 399, so the liveness probe carries the reason. It needs no login, so the text is from a fixed list.

## Smaller things
- **`ndots` was a wrong guess.** A name that ends in `.svc` needs the search list, whose third entry finds it. A lower `ndots` adds a fourth query, which leaves the cluster. The resolver now completes such a name itself, for old fleets and the Go client too.
- **`kubectl apply` copies an object into an annotation of at most 256 KiB.** At 1,000 groups `fleet.toml` has 181 KB and `routes.pub` 65, which base64 made 327. They are now text, and two ConfigMaps if need be.
- **`--zones prefer`** removed one of two spread constraints that share their merge key, and kubectl damaged the other. It now removes both, and uses an anti-affinity.

## What remains
- The lab needs version 1 of control groups. It has no CSI driver, enforces no network policy, and its power cuts keep unsynced data.
- A rollout needs both operator's pods, and does not wait for the guards. `muster bench` has no password in `operator-0`.
