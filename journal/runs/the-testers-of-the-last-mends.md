# The testers of the last mends

These followed [the last testers of level 8](the-last-testers-of-level-8.md). All were models, with 10 to 40 minutes each on real processes, on a crowded machine. Three began at `8efbca6e`, and the others read the fixes that followed.

| part | finds | what held |
|---|---|---|
| a record of calls against the promises | five in the proxy: an `MGET` that showed a later write, **two ways to drop a hung-up program's write,** a resend that emptied a list, and an ended subscription's events | 536,000 recorded calls under 568 faults, and the storm of losses to its end |
| two zones and the operator's tools | a group that does not restart, bars that a move kept from being copied, and a stale `untold` | four upgrades and rollbacks with faults, and two walks of 22 minutes |
| Kubernetes and the connectors | two returns that never ended, a rollout that failed, and deletions that an idle gateway refused | 78,493 Nudsf writes, and 19 lossy recoveries and restores |
| the fixes of `PTTL` and of handshakes | two wrong outcomes of `GT` and `LT`, one of them new | about 100,000 replies under 200 faults, and 1.8 million bad connections |
| the fixes of the proxy and the client | an incomplete fix, **a new way to drop a write,** a new mixing of two lists, and a resent `DEL` that undoes a write with an ID | 230,000 calls under 111 faults |
| the second fix of that resend | three new faults, for which [both fixes were undone](../bugs/a-half-refused-resend-emptied-a-list.md), and two old ones, of which one **counted a transaction twice** | 391,000 calls under 133 faults |
| the proxy without those fixes | an honest transaction that was refused, and the two old faults below | 159,000 calls under 84 faults, and 1,092 resends |
| the fixes of dates, bars and `recover` | a command that overtakes a date, and overlapping recoveries that all fail | 102,000 reads around outages and restores |
| the fixes of two zones and Kubernetes | **old data,** from a fix that [was then undone](../bugs/a-group-that-had-left-the-first-zone-never-restarted.md), and a rollout that leaves out a stand-in | 170 restarts near handoffs, with 32,530 writes |

Two of the first tester's storms raised alarms. `pause-40s` expects a paused voter's copy to be seated in half a minute, and it [waits for a whole one](../../docs/limits.md#a-copy-of-a-silent-voter). On shared hosts `hosts-back` latched, as it must, and its checker does not allow for the `recover` that followed.
A storm beside release 7's voters raised alarms that seem to be that release's own. Only the printed examples of those last two were read.

## Two old faults of the proxy
- With `--timeout 3s`, a `GET` for a paused group, an `INCR` for a healthy one and a hang-up lost the `INCR`, in three runs. By reading, the abandoned read counts as timed out, so `takeTurn` cancels the write. No fix was built.
- When the proxy itself was briefly paused, 1,058 of 6,300 resends counted twice. It seems to handle the fleet's answer before a hang-up that the kernel already has. [A patch](../patches/looking-for-hang-ups-before-a-late-reply.diff) cut that to 180 of 4,500. It is left out, since the rest is unexplained and nobody else has tried it.

## A rollout after an interrupted recall
It showed in two runs of two, with no control. The record names only the new stand-in, in the lost zone, so the slot counts as vacant, and the former stand-in is never replaced. No fix was built.

## Leads that nobody has followed
- A plan that says "No take-over" hides terms that its ID still confirms. With two witnesses and one refused, the other may restart with no records.
- A revoked witness's host stays in `untold`, and `site return` then advises an `apply` that cannot reach it.
- An upgrade on Kubernetes once stopped at a stand-in that release 7's `site lose` had left unseated.
- With one operator's pod `Pending`, `kubectl apply` once left the other on the old `fleet.toml`.
- In 133,776 calls through the proxy, six of a busy ioredis counted twice as a pause ended. That fits the known issue, and was not proved to be it.
- A full group in 256 MiB was killed for memory on volumes in tmpfs, and lived on ext4.

## Second readings
- The test of a fully answered connection is stricter, but would miss a count that is lowered after the reply is queued.
- The test of the level that a voter tells is stricter. By reading, it would miss a refusal at level 7.
- The copy of the script for a rollout after a timed-out return always boots the node with the lower witness slot, and is as strict.
- The change that gives `radclient` a source address is as strict.
