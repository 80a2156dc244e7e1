# What "healthy" means, and what pages

## The problem

An outside trial put yesterday's `fleet.toml` back after growing a fleet from two groups to three. `muster up` stopped the third group, which held a third of
the sessions. `status --wait` then succeeded, because it asked only the groups in that file whether they had five voters. The same trial found a group with three
voters in one zone, and a voter that redirected clients by an old map, and `status` called both fleets healthy. The alerts paged for a day after a planned shrink and once for
each group when a zone was lost, and said nothing of a fleet that an interrupted restore had left closed.

These have one cause. `up`, `status` and the alerts each took a list of groups for the truth, and judged each group alone. Clients care about hash slots.

## Status

Health is now a table of five checks in `admin/checks.go`. The text, the JSON, the page and `--wait` all read its results, so they cannot disagree.
[Monitoring](../docs/operate/monitoring.md) lists the checks.

- **Owners come from the groups, and not from the folder.** The folder is the thing that may be old. Each voter also reports a 48-bit digest of its routing map, which is compared with
  what the groups claim. Fetching 2,000 whole maps would have doubled the requests of a look.
- **Placement is judged by where processes run,** since a voter can be moved without the file. With two zones no placement survives the loss of either, so the check asks nothing
  of fewer than three. A voter with no zone, in a fleet that has zones, may be in any.
- **`replace` warns of a crowded zone, and does not refuse.** It is also the command for an emergency, when a badly placed fifth voter is better than none.
- **A stricter `--wait` can block the work that would mend the fleet.** After `rotate routes`, layouts differ until the last voter has restarted, so a rolling restart would stop
  at its first host. That is why there is `--only voters`.
- Groups do not answer at one instant. While hash slots move, some seem to have no owner or two, so the check can fail for a moment during a resize.

## `up`

The simplest fix was to ignore a file with fewer rows, as voters do. It misses a file from when a group was retired, after that group has come back, and a file that moves a voter
that has not been replaced yet. So `up` asks the fleet. It stops a voter that the file leaves out only if another process serves in its slot, or if its group is retired and empty.
The last two voters of a retired group have no quorum and may not know their own log, so the routing map must agree that the group owns nothing.

Both crash loops of the trial were starts that could not succeed: a file was missing, or a process started by hand had the port. `up` now checks both before each start, says once what it is waiting for, and waits.
With these two rules the runbook's move needs no process started by hand.

## Alerts

The hard case is a group of which no voter can be scraped. It may be dead, or retired.

| option | why not |
|---|---|
| remember each group for a day, as before | a retired group looks the same |
| remember its last count of hash slots | a group is retired 2 s after it is emptied, so no scrape need see the zero |
| compare with the number of groups in `fleet.toml` | that trusts the file again |
| page when the groups' hash slots do not add up to 16,384 | groups are scraped at different moments, so the sum is off all through a resize. It is kept as a slower alert, for a sum that has stopped changing |
| have every leader export every group's share | 160,000 series for 400 groups |
| **have each voter name the next group that owns a hash slot** | chosen: one series for each voter. If any owner is gone and any leader is left, some leader names a missing group |

These options were compared by reasoning, and only the last and the sum were built. Pages are counted by fleet, and the lesser ones keep quiet while sessions are unavailable.
Alertmanager could group them instead, but then the shipped rules would be right only beside a configuration that we do not ship.

Only `muster backup` knows that a backup is complete, so it tells one group's voters. They keep the time in memory, and Prometheus remembers it through their restarts.
Had each voter recorded when it last sent its part, a backup that failed at its last group would have looked fresh.

`/readyz` now gives 503 while a group is closed for a restore. A 200 still means all that it did, and the restore does not depend on readiness.

## How it is tested

The old rules were tested on series written by hand, which held only what their author had thought of. `deploy/alerts_test.go` puts a real fleet into each state, scrapes the addresses that a voter lists,
and has `promtool` run the rules on the healthy series followed by hours of the new ones. It expects an exact set of alerts. Free disk space is made up, and certificates and backups
are aged by shifting the clock. Counters stand still in a replay, so the alerts on rates are not exercised. Another test has a real Prometheus discover a group that is added while it runs.

One guess was wrong. After a restart on an old `fleet.toml` we expected the remaining leader to name the missing group. It cannot, since its routing map has no such group. The alert on the sum catches that case.
