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

## A second reading of its mends

Another model read `7786d192` and `ff8897b2`. **The rule for witnesses was wrong in two ways,** each seen once on real processes, and [both are mended](../bugs/old-snapshots-serve-old-data.md#what-a-third-model-found).

| looked at | verdict |
|---|---|
| its lead: a restored leader takes a bundle from after the parting, then one from after the rotation | **a stale read for the new password** |
| a parting whose new hosts are down, and a restarted voter | **healthy voters dropped their witnesses,** and the preferred leader did not lead within 90 s |
| the relay's check, by reading | sound. While a rotation spreads, a lagging leader makes its followers redirect for a second at a time. `edbca18c` is sent the extra word only if it was restored, and refuses it |
| "rollback open", and the `apply` that parts and changes the password, by reading | sound |
| `muster user retire`, by reading | sound the first time. Run again after the rotation, it lets restored hosts learn the present credentials, and `status` fails until those are rotated too |
| the retry of `rotate password begin` | it hides no bug. By reading, a host writes its bundle before its users, so `status` can pass just before the step's own check does. The step then changes nothing, and says to wait. But the helper retried any error, and [now retries only that one](../changed-tests/a-witness-that-has-yet-to-leave.md) |

**Leads, not tried.** The rule knows the groups' hosts from the present `fleet.toml`, so it misses a restored witness of which three hosts have since lost all their voters, and have not been removed. That and the second `user retire` have since been [reproduced and mended](../bugs/old-snapshots-serve-old-data.md#one-invariant).
And a merge that also parts the witnesses, and brings a new password, would lock hosts out until they join again.
