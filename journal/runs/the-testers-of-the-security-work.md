# The testers of the security work

Eight testers, all models, had 7 to 45 minutes each with real processes. Three began at `6ff1c2a0`, and five read the fixes that followed and tried to break them. Each find has a file in [bugs](../bugs), or an entry in the known issues.

| part | finds | what held |
|---|---|---|
| [faults at full size](faults-at-full-size-on-separate-machines.md) | roll calls that undid each other | 2.6 million saved writes, through six power cuts of the whole fleet |
| Kubernetes, in two zones and three | six, of which one **lost writes** just after `site return` | 1.16 million calls through upgrades, rollbacks, resizes, drains and lost zones |
| a record of calls against the promises | resends that the proxy let through, and two ways in which a move cost a consumer events | 6 million calls under 642 faults. 65 more promises got a verdict, many in part |
| the safer defaults | a stale round that admitted a removed user, another Unix user's backup, and logins that were refused unreported | an upgrade, a rollback and nine steps of rotations under load; 2,400 hang-ups on loopback |
| the fixes of the store and the proxy | two ways to one address for two sessions, a hung-up take-over that undid later writes, and a resend's fingerprint | 295,000 revocations with no doubled alias; `DBSIZE`; no key in any log |
| the fixes of zones and hosts | **old data** beside stale homes of heirs, and two stalled take-overs | 23 lost zones, and 40 rounds of heirs, clones and restores |
| the fixes of roll calls, recoveries and feeds | **lost writes** under a leader that had missed `site return`, a hung-up fence with a short TTL, two holes in the limits on memory, and a wrong refusal by `replace` | 279,000 calls under 260 faults, and 73 random recoveries |
| the waiver of far voters, and take-overs beside heirs | **lost writes** under a leader that had missed the end of `"async"`, and a take-over that stayed refused | 102,000 calls through 23 losses and drains, some beside release 7 |

The last row's mends have had no tester. Nor have those for Kubernetes, the defaults, pools, hung-up fences and memory.

## Release 7's scripts, at `ebfb41fc`
Of 106 scripts, run once each on a busy machine, 96 passed. Those of limits, scale and Linux's disks were left out.

| script | result |
|---|---|
| a write with its own ID; two slow clocks; a scan of groups one by one | they show. The first two were [adapted before](the-first-testers-of-level-8.md#scripts-that-were-adapted), and the last two are limits |
| four that run release 6 beside this build | cannot set up, since that is refused |
| a deleted pool's ready values; a salvage that dropped sessions | cannot set up, and their adapted copies passed earlier |
| a log file that is overwritten | **cannot set up, and has no adapted copy.** It finds fewer closed segments than it expects |

## Scripts that were adapted
A second reader (a model) compared the first and the third with their originals.

- The script of a deleted pool's ready values now waits until its second pool may be created. It still checks every value against its range, and fails on release 7.
- The script of a salvage that dropped sessions needs `--allow-unproved`.
- The script of a returned heir's host must judge the `site lose` that follows its `site return`, and not the one before. The second reader found that as strict for the outage, though it allows one more command.
- The first recorder's `pause-40s` can no longer set up, since a copy now waits for a paused voter. It needs a `muster replace`, and has not been adapted.
- The script of closed HTTP ports still finds logins refused, as the changelog says that they will be. `status` now fails meanwhile.

## Leads that nobody has followed
- Wrong clocks, Nudsf across a restore, real tokens, unproved salvages, scheduled backups on Kubernetes, and a voter that is started by hand during a move.
- Unordered writes to one hash slot, through the proxy, are ten times slower than ordered ones, in release 7 too.
- `stolen_under` in `hosts.json` is untested across split bundles, and release 7 drops it.
- The simulator's referee drops some checks after a lossy `recover`, and its random runs meet no fork.
- `TestATransactionThatFailsChangesNothing` failed once on starved cores, and its output was not kept.

## Fixes that ran only in the simulator or a unit test
Roll calls that wait for a voter that still reads, a dark founder, a leader that keeps crashing, two lossy voters, kills in checkpoints, a mass delete in one, and emergency calls in a slow spell.
