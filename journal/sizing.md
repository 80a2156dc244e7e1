# Sizing a fleet from its load
<!-- topic: a voter -->

**Chosen:** `muster init` takes the sessions, their size and the rates, and works out the groups, the witnesses, `max_store_mib` and the volumes.
A pod requests two stores' worth of memory, and is still limited to four.

## The problem

`max_store_mib` was 2048 whatever the fleet was for, and each pod requested the bound for the worst case. So 400 groups asked for 16 TiB of memory and 31 TiB of disk, to hold 9 GiB of sessions five times.

## What to request

| | for | against |
|---|---|---|
| request and limit of 4 stores, as before | no pod is ever evicted for its memory | half of it has never been seen in use |
| lower both | simple | three copies are possible: the store, the old records of a checkpoint on a hung disk, and an arriving snapshot. A follower cannot refuse any of them, so it would be killed |
| request 1.5 stores | what a voter nearly always fits in | after a long partition, every voter of a node holds two stores at once. One that is killed for that loads its old log, and needs two again |
| **request 2 stores and 256 MiB, limit 4** | covers that | the worst case borrows from the node. `--memory` reserves it all |

## Volumes

Eight stores dates from when a log could be four times the data. But Kubernetes refuses to change a StatefulSet's volumes, so a lower default would have failed the upgrade of every running fleet.
Printing `--storage` among `init`'s next steps would have had to be remembered at each resize and upgrade. So `init` writes `volume_gib`, and a fleet without it keeps the old rule.
It is four stores and 1 GiB: three for two snapshots and a log, and with the store two thirds full, as much again for what a `recover` sets aside. Raising `max_store_mib` a little no longer changes the volumes.
