# Pods: coming back with no operator, and testing that without Kubernetes
<!-- topic: Kubernetes -->

## The problem
A group that has lost three voters restarts by itself only if it can account for them, and silence does not count. The first manifests gave each pod an
IP address of its own. An outside trial killed three pods of a group, and cut a whole site's power, on network namespaces. Each time the old addresses
fell silent for good, and every such group latched. `status` and the runbook then said to wait. Our own tests had not seen this, because in them a restart
had its old address.

## Options
Only the last was built. The others were settled by argument.

| option | why not |
|---|---|
| treat a long silence as death | three voters that are cut off may still be serving, so this forks the group |
| ask the Kubernetes API whether the pod exists | a force-deleted pod's process can live on, and it puts a controller on the restart path |
| a Service with a stable IP for each voter, or `hostPort` | a refusal would come from a proxy rule, and say nothing of the process. A plugin that ignores `hostPort` makes every node refuse while its pods vote |
| **the host's network** | chosen: the process itself binds the node's address, and the node's kernel refuses only once it has gone |

It costs a namespace that allows privileged pods, the use of network policies on voters, and 6,000 ports on every node for 400 groups. So `--network pod` stays,
and the deployment page opens with what it costs.

Both forms give every voter ports of its own, so one `fleet.toml` serves both and a fleet can roll from one to the other. Counting up from 7000, the 217th
group would have reached the kubelet's 10250, so `init` passes over the ports of the kubelet and a few common daemons. A base port of 20000 would avoid more
of them, but 7000 is the documented default everywhere else.

## Other choices in the manifests
- **The NetworkPolicy leaves the peer port open.** The obvious policy admits only voters there. But a plugin that enforces it by rejecting, and has yet to learn
  a new pod's address, would tell that pod that all its peers are dead.
- **Memory is computed from `max_store_mib`**, and a smaller `--memory` is an error. The manifests used to request 256 MiB for a store of 2,048.
- **Unreachable nodes are tolerated for ever.** A StatefulSet does not replace a pod until it is known to be gone, so the default eviction after five minutes gains nothing.
- **Overlays are Kustomize's job.** `--secrets omit` gives a file that can be committed. The example was built once by hand with Kustomize 5.5, and patched all five voters
  of a group. No test runs it.
- **The PodMonitor is optional**, since applying it fails where its definition is not installed. It is checked only against a copy of the fields that it uses.

## The advice for a latch
It now depends on the evidence: start what is missing; wait, but only if the old addresses will return; or do not wait. The first version split a fleet's latched groups
into one problem for each advice, which hid their number and `recover --all`. A test of `recover` caught that. They are one problem again, with each advice and its groups.

## Testing it
`muster drill pods` reads the YAML that `muster manifests` prints, so it cannot drift from it: whether a pod has its node's address is decided by `hostNetwork` there.

The rig answers DNS itself. `/etc/hosts` would have been less code, but Go caches it for five seconds, so a script could not choose between a prompt, a late and an absent
name, nor have DNS time out. The audit does use `/etc/hosts`, so that the two do not share a blind spot.

Once processes share a name, a record that says "sent to `g0-s1`" no longer says who answered, and the check that no superseded process answers would have passed over
every such request. So the drill's client keeps each name's connections at one IP address, and records that.

The five tests in `test/names_test.go` about copies and wildcards were run before and after the voters learned to go by boot keys. Before, each waited out its 90 s: two copies
were never refused, two restarts never rejoined, and an old era went on serving. After, all passed. The two tests of killed pods passed on both, as they should: that fix is in the manifests.

The audit with its new names and faults was pointed at 47451f2, which it used to pass. It reported stranded clients twice, and voters that did not rejoin four times.

## Runs
On a 32-vCPU virtual machine shared with other work, so the times are only a guide. The drills ran at 8a3d43f, and the audit at 0ff8d58.

| run | faults | operations checked | result |
|---|---|---|---|
| `muster drill pods`, seeds 2, 3 and 4, as `nobody` on two cores | 28 each | 125,000 to 130,000 each | held |
| `muster drill pods --groups 20 --only 'site loses'` | 2 | 38,421 | held; 100 voters were ready 5.6 s after they were scheduled, and 2.8 s after their old nodes returned |
| `muster drill random --for 7m --groups 2 --seed 4 --rate 500 --pause 2s --sessions 300 --linger 1s` | 457 | 170,486 | held |
| `go run ./tools/audit -seed 2 -rate 1500 -duration 300s` | 189, of all 48 kinds | 2.3 million | held |

With seed 2, a group whose three pods had been killed had five ready voters 1.0 s after they were scheduled. After a latch of 90 s, a group was ready 1.5 s after its old nodes returned.

The first run of that audit, at 8a3d43f, failed: a paused voter died of SIGHUP. That came at the moment when the shell that had started the audit ended, and Linux hangs up a process group that is
orphaned with a stopped member. The audit now gives each voter a process group of its own. The run in the table has the same seed, and its shell ended at the same point.

One wait is still long. A pod that was killed again 0.3 s after it started took 11 s to rejoin, while its group went on serving. We did not look into why.

No Kubernetes cluster has run any of this.
