# A tester of old snapshots, parcels and the way back

A model did this, on real processes on one crowded machine. It did not write the code.

| tried | result |
|---|---|
| five hosts go back to before a parting, and one then joins with the later files | **stale reads for a new credential,** by a relay and then as the leader. [Mended](../bugs/old-snapshots-serve-old-data.md) |
| the changelog's advice for a fleet that an earlier release had parted | **no protection,** by reading. Mended there too |
| `second_site` in `fleet.toml`, before `upgrade --finish` | **"rollback open", and the old binary refuses the file.** [Mended](../bugs/status-offers-a-rollback-that-has-closed.md) |
| the same restore while the later witnesses run | the restored witness latched as forked |
| a merge of bundles across a parting, by either side | both sides' credentials are retired |
| a stop, `edbca18c`, and this build again, after each of: a refused `IFOWNER`, a move and a `restore`, a `salvage` and a `recover` of three empty disks, a recovery of both witnesses, and a grow | "rollback open" each time, and all 40 sessions were there |
| a parcel from this build to `edbca18c`, and one whose source's leader is killed as the target returns | both arrived whole |
| the network policy, by reading | it lets the namespace's pods reach each other's HTTP ports |
| the advice about ports, by reading | `status` and the runbook named one direction, and `SECURITY.md` closed the ports to voters. Corrected |
| five mixes of hosts from before a parting, after it and after the rotation, with the later witnesses down | 325 reads with the new credential, all refused |
| a parting by `host remove` | `status` asked for the rotation |
| one `apply` that parts the witnesses and changes the password, on folders alone | **healthy hosts refused it.** Mended |
| the source's HTTP ports drop every packet for 20 s | once they were open, `status` named the address that had timed out, and the move then ended |
| `test/upgrades`, once whole, and its new tests twice more | no failure |

Nothing was tried on Kubernetes.

**A lead, not tried.** A voter judges a witness's members when they are announced, and not when its own files change. A restored host that took a bundle from between the parting and the rotation, and then a later one before its neighbours had the first, might keep its links to the restored witness.
