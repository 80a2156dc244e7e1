# Evidence of death on the pod network
<!-- topic: Kubernetes -->

## The problem
A roll call needs evidence that the last voters are dead. That came only from their old addresses, and a pod's address falls silent when its node restarts.
So on the pod network a power cut latched every group, unless `roll_call = "fenced"`, which lets three copies replace three paused originals.

## Options
| evidence | |
|---|---|
| a voter on the same node has another kernel boot ID | unsound. Under Kata or gVisor each pod has a kernel of its own, so a neighbour would declare a live voter dead. It also needs a new field in the roster |
| the API server says that the pod has gone | unsound, since a pod that is force-deleted may still run |
| the Node's `status.nodeInfo.bootID` has changed | sound, but voters would need a token, and the API server to restart, against the fourth promise |
| a DaemonSet on the host's network says that no pod has the address | it depends on the network plugin, and needs privileges on every node |
| a lock or a note on the data volume | a copy has them too |
| **the next process in the same pod holds a lock that the last one held** | chosen |

Only the last was built. When a node restarts, its pods keep their UIDs and their `emptyDir` volumes. Each process locks a file there, and adds its boot keys to it.
The kernel that grants the lock thereby says that the earlier writers are dead, as one that grants a port does of its listener. No stored format changes, and an older build just does not know the question.

A backup tool or a node's image can copy an `emptyDir`. So each entry is hashed with the pod's UID and the node's IP address. A false verdict then takes a second machine with
the node's identity *and* its IP address, while the first is unreachable. A duplicated IP address already looks like death on the host's network, so this is no weaker.
The old address is still probed first, and an answer there wins.

A thief of a slot's certificate could claim that the slot's silent voter has ended. It could already do so, with a disk that says that the voter shut down.

## Result
In the lab, with default settings and every pod at a new address, three groups came back unaided from a power cut. Their writes paused for 21 to 23 s, the nodes' boot included.
Once, by hand, all the lab's other faults passed on the pod network without `fenced` too.

## Second reader
A model that wrote none of this read the code, and ran nothing. It found no false verdict with the manifests as they are, on an ordinary runtime. It found two more assumptions.

- Under Kata or gVisor the lock may belong to the sandbox's kernel. The evidence then rests on the kubelet stopping one sandbox of a pod before it starts the next.
- If an edit removes `POD_UID` and `NODE_IP`, Kubernetes leaves their names unexpanded. Every pod would have the same place, so such a name is refused.

## What remains
- A pod that is made anew has a new UID and an empty volume. Three that are killed without SIGTERM and then made anew still need `recover`, which they do not on the host's network. So that stays the default.
- Witnesses could use the pod network on the same terms, and no namespace would need privileges. But nothing fences a witness, so `fenced` could not make up for the case above.
- `muster init` does not know the network, so it prints the steps for the host's. A setting in `fleet.toml` would also spare repeating `--network pod`.
- The `emptyDir` makes `kubectl drain` need `--delete-emptydir-data`, which the lab's drain showed. An autoscaler may likewise decline to evict such a pod: that is untried.
