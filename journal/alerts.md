# What pages, and how a dead group is told from a retired one
<!-- topic: monitoring -->

In an outside trial the Prometheus alerts paged for a day after a planned shrink, and once for each group when a zone was lost. They said nothing of a fleet that an interrupted restore had left closed.
Like [`status`](health.md) at the time, they took a list of groups for the truth and judged each alone, whereas clients care about hash slots.

## The options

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
