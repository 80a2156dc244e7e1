# A second reading of the fixes for feature level 5

A reader who wrote none of them read the larger fixes, and tried the likeliest faults on real processes. Each row is one run unless it says otherwise, on three busy cores, with marks and no witnesses.
The clients were scripts that speak the protocol, and no stock library.

## What broke

- [A pipeline that writes waits for ever in the proxy](../bugs/a-pipeline-that-writes-waits-for-ever.md), and is sent again.
- [Reads that wait shut a healthy group out of the proxy.](../bugs/waiting-reads-shut-out-a-healthy-group.md)
- [A full group says `OOM` for a forgotten ID.](../bugs/a-full-group-says-oom-for-a-forgotten-id.md)
- [An old copy over a busy log goes unnoticed.](../bugs/an-old-copy-over-a-busy-log-goes-unnoticed.md)
- [A refusal at a last known address counts as a stopped voter.](../bugs/a-refusal-at-an-old-address-counts-as-a-stopped-voter.md)

## What held

| tried | result |
|---|---|
| From the real `939c3e24`: mixed groups, a backup, two rollbacks, a grow before the finish, `upgrade --finish`, a shrink, and then kills until 260 s. Both releases' proxies and a client with dated IDs counted throughout | 32,000 increments and 7,900 repeats, none wrong. 82 late repeats got `TOOLATE`. The old Go client's benchmark had no wrong answer after the finish |
| A grow or a move among mixed builds | refused, by the same rule as in `939c3e24` |
| Up to 149 repeats after each of a restore, a move, a rollback with a lossy recover, and another move | none applied again |
| IDs from a day behind to a day ahead, alone, in transactions and through the proxy | as documented |
| A forged token beside 20 other writes in a transaction, repeated, and then with the true token | all `REVOKED`, and nothing changed |
| `READONLY` pipelines of 300 commands, with values of 1 MiB and some writes, at all five voters, while the leader was killed, stopped or frozen 12 times | 497,000 replies, none stale or out of order. No voter that was running at the end had passed 123 MiB |
| Roles and prefixes through followers; rotating and removing a certificate | enforced, and open connections were closed |
| Four pipelines of 700,000 reads, written before any was read, of which one hung up | answered in 4 s, with the leader at 151 MiB |
| The proxy with three of six groups down, 300 programs that hung up, and 100 that sent `QUIT` | every socket was freed |
| After the fixes, 30,000 `MGET`s that each named a frozen group and one healthy one | that group waited for one `--timeout`, and all were answered once the others woke |
| 15 voters that swapped IP addresses while DNS was silent; again with two dead addresses in each name | no gap in writes above 0.6 s |
| A rollback while holders could read all but their files of marks, or all but the newer | no stale read, and then a latch |
| A running voter's volume swapped, or overwritten by `cp`; only touched | it gave up its incarnation; it kept it |
| A copy and an empty disk beside live voters, whose originals then died, and whose group restarted | the copy was never seated. It said `recovery-required` while the group was latched, and then `refused` again |
| A byte order mark, a zero, a setting twice, and dropped comments in `fleet.toml` after a grow | as documented. No comment named the grow |

## Seen, and left

- Eight such long pipelines at once pass the half of client memory that may be read ahead. Four of them could not finish writing within 6 s. On crowded cores, long pipelines also made the leader hand over.
- By reading, all of one user's relayed reads share a connection, so a read of a frozen hash slot holds the others up for a second.
- Voters' second certificate names no slot and is not for clients' use, so voters and commands refuse it, and `host revoke` promises what it did.
  But a stock client that checks host names no longer tells one stolen voter from the rest of its domain. `SECURITY.md` now says so.
- A stall of 3 s among mixed builds with TLS was not reproduced. With twelve busy loops and ten restarts, the longest login or read took 1.3 s.

## Not tried on real processes

Voters with wrong clocks, limits on the connections of a user with a certificate, `host revoke`, and the uncommitted install, whose simulated tests pass. For the naming of a side, only its own test was run.
