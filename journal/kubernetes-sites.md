# `muster site` on Kubernetes, and an operator's pod with no state
<!-- topic: Kubernetes -->

## The problem
After a power cut, a witness restarts only with a process in all five slots. In [the lab](kubernetes-lab.md), one node that stayed down kept every group down until its pods were moved by hand.
A dark zone's pods could not move at all: their volumes are zonal, and no zone may have a group's third voter.

## Where the command runs
Only a pod can reach the voters, and only the operator's `kubectl` may make pods.

| option | |
|---|---|
| give the operator's pod a service account | whoever may make a StatefulSet may mount every voter's Secret |
| print steps, as `resize` does | it takes several commands in an outage, and more if a witness stops meanwhile |
| run outside, through `kubectl port-forward` | it takes a tunnel for each of 2,000 voters |
| **run in the pod, and have the command outside answer its requests on standard input** | chosen. The decisions are the same code as on hosts |

## Where the sites' states are kept
On hosts they are in `fleet.toml`. Here the next `kubectl apply`, from another folder or by a GitOps tool, would undo that, and every change would restart the operator's pods.
So they are in a ConfigMap that the manifests mount and never write. It also has each pod's node and zone, which a pod cannot otherwise learn. A write names the version that it read, so of two commands at once, one fails.

## Stand-ins
| option | |
|---|---|
| delete the lost pod and its claim | it deletes a disk that may hold the third copy of a write, and the spread rule keeps the pod `Pending` |
| a second StatefulSet with the group's labels | it counts toward the zone's two places, so a voter that restarts there could not come back. Changing that rule's selector runs into the merge key that the two constraints share |
| **a second StatefulSet with labels and a Service of its own** | chosen. Certificates need one more wildcard |

These were judged from the scheduler's rules, and only the last was built. A stand-in is copied from the live StatefulSet, so the command needs neither the image nor the flags, and Kustomize's changes carry over.
Our planner chooses the zone, and the scheduler the node, since only that knows where there is room.

## The operator's pod
A Deployment would break every script that says `kubectl exec operator-0`. A StatefulSet's pod stays on a dead node only because its deletion waits for the kubelet. With no grace period it does not wait, and that is safe for a pod with no state.
Kubernetes cannot take a volume out of a StatefulSet, so the upgrade deletes the old one. Its claim is kept, for a rollback.
The upgrade's check of owners therefore has no `moves.json`. That file could only show that both ends of a move had been rolled back, unnoticed by their marks, before the upgrade began.

## Figures
These are from one run on each network, with three groups, and all nine nodes on three cores of a crowded machine. The times after a power cut include the nodes' boot.

| | the host's network | the pod network |
|---|---|---|
| `site drain`, with kubelets that sync every 10 s | 18 s | 21 s |
| a power cut, a dark zone and `site lose`: the longest pause in writes | 32 s | 35 s |
| `site return`, from the zone's boot | 22 s | 31 s |
| a power cut and one node down: `site lose` | 38 s | 36 s |

One run by hand went further. It deleted a dark zone's nodes and pods, interrupted `site lose` and ran it again, cut the power a second time, upgraded with six stand-ins, and returned the zone.
After the outages its slowest request took 2.0 s. It found one bug. Voters that started while the zone was lost went on reporting their zones, and later ones had none, so `status` failed its check of placement. A voter now takes no zone from a record that will be cleared.

## What remains
- The pods' places are as of the last `drain`, `lose` or `return`. So [homes](homes.md) take effect only after one of those, and have not been tried on a cluster.
- A rollout leaves out a lost site, whose pods return on their old image.
- The guards do not know of stand-ins. A budget forbids their eviction instead.
- Each look at the cluster lists all the fleet's pods, at most every ten seconds. That has not been timed on a large fleet.
- A spare that stood by for each witness would let the fleet return from a power cut, less one node, with no command at all.
