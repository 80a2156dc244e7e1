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

Not tried: hosts that go back to different times, a parting by `apply` or `host remove`, a blocked HTTP port, and anything on Kubernetes.
