# The last testers of level 8

Seven testers, all models, had 20 to 65 minutes each with real processes, on a crowded machine. Three began at `7f459d6c`, and four read the fixes that followed. Each find has a file in [bugs](../bugs), or an entry in the known issues.

| part | finds | what held |
|---|---|---|
| a record of calls against the promises | six, all after a `recover`, a `restore` or a gateway's pause: an address and two unique values that were given twice, two wrong notices, and a feed that nobody read | 2 million calls under 257 faults, and 2,394 hung-up fences |
| a random walk of two zones | by reading, **lost writes** under a file from before the second zone, and **old data** under `"async"` | the walk itself: three fleets for 61 minutes each, with 1.49 million calls, 2,482 power cuts of disks, 111 clones and 129 restores |
| the operator's tools, on a million sessions | a resize that stopped a large pool, and one that failed creates after any recovery | the table below, and three upgrades from release 7 and two rollbacks under load |
| the fixes of the proxy, the client, the gateway and the store | nine: three resends, two losses of notices, a wrong refusal by `replace`, a grow that moved no data, an address and an alias | 57,832 notices through 38 rounds of faults |
| Kubernetes, in two zones | five outages | 1.1 million calls in 21 clusters, and five earlier fixes |
| the fixes of two zones | **lost writes** under three old files, and three ways to **old data** | the walk for 19 minutes, and upgrades in one, two and three zones |
| the last mends, with a record | **a deadlock of busy leaders,** and two wrong refusals | 940,000 calls under 77 faults, with that deadlock mended |

Of those 31 finds, the deadlock, the grow, and the refusals by `replace` and by the gateway came with fixes of the same day. So did a loss of a streaming program's writes, which its fix's author saw.

## A million sessions
Each had 100 bytes and three aliases, one of them a pool's address. A load and a consumer ran throughout, and every session, alias, address and event was checked. The times are from five crowded cores. Each command also ended with voters killed in its middle.

| command | seconds |
|---|--:|
| `backup` | 1.8 |
| `restore` | 42 |
| a lossy `recover` | 121 |
| `salvage`, and its `recover` | 32 and 104 |
| a grow | 179 |
| a shrink | 204 |

## Fixes that they did not try
[Later testers](the-testers-of-the-last-mends.md) took all but the proxy's check of the kernel.
- Two zones: a later file's far voters, the refusal to give up a zone that missed its files, and a coordinator with an old file. The last ran only in the simulator. None has a model.
- Kubernetes: the operator's pods after an edit, a replaced stand-in's zone, and the deletion of stand-ins that have been relieved.
- The copying of bars after a `recover`, and `up` in an old folder.
- The proxy's check of the kernel, and the refusal of under 256 MiB in a real pod.

## Leads that nobody has followed
- `"async"` with `roll_call = "fenced"` or `pod_zones`, and one stale follower that blocks a waiver while two voters are down.
- One fleet of the walk asked for `recover --side`, and one `site lose` of a witness's host timed out.
- Many `recover` commands at once delayed a voter on a slow disk by one reading of its log each. That [has since been fixed](../bugs/repeats-of-a-recover-queued-at-a-slow-disk.md).
- A paused host admitted a removed user for 13.8 s, where the manual says about ten.
- `rotate operator` once failed to sign the deeds again within its 10 s, with one host frozen and one dead.
- The Nudsf gateway's check of schemas after restoring a large storage has not been timed.
