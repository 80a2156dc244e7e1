# The default timers and the single attempt are back

A test was made strict again only after 20 passes on four cores of a machine whose load average was 70 to 470, with its data on disk.

| what had been eased | what is strict again |
|---|---|
| [`suspect_after_ms = 2000`](found-by-injected-trouble.md) | Stock clients in moves, ioredis in a transaction, `TestRedisTools`, both comparisons with Redis, both long pipelines, and all of Nudsf's tests have the default |
| `rig.Fleet.Recover` planned three times | It plans once. Six tests rest on that one attempt. The others still call it until the group has latched |

One reason for plans that timed out [is fixed](../bugs/a-manual-fleets-survey-waited-for-nobody.md). The restored tests showed no other fault.

## What stays eased

| what | why |
|---|---|
| The timers of `TestStockClientsSeeOnlyRedirectsInAResize` | With the default it failed 2 runs of 6. Both times a move took over a second, and rueidis and redis-cli passed on the documented `TRYAGAIN`. Whether the timers matter to that is unknown |
| [The timers of the Go client's calm tests](calm-fleets.md) | They passed 20 runs with the default, but the client and its tests changed much meanwhile. Several count connections or writes, which any election changes |
| [The Kubernetes lab's volumes](the-kubernetes-lab-in-memory.md) and [Docker's layers](dockers-layers-in-memory.md) in memory, and the audit's rate in `.ci/deep` | Each run fills the machine, so there was no room for 20 |
| [The audit's lost faults of witnesses](the-audit-names-only-dead-witnesses.md), and the long checks that CI leaves out | Not tried. `TestGroupsWithNoLeaderAreRecoveredWithoutAWitnessThatIsGone` does run `recover --dead` on real processes |
| [The simulator's clients stop for a slow disk](the-clients-stop-for-a-slow-disk-in-any-group.md) | No disk catches up with a load that is faster than it |
| [The referee's excuses](../excuses.md), and [listed losses across moves](ownership-by-the-records.md) | Not tried here |
| [Repeats after an election](checks-that-had-gone-red.md), and [second looks after a stall](found-by-injected-trouble.md) | Not tried. A starved leader is rightly deposed, and the answers that they excuse are documented |
| [The drill without DNS](the-client-of-the-drill-without-dns.md) | go-redis fails in its own look-up, where no voter can help it |

A second reader (a model) found each change stricter, by reading: only the setting or the retry is gone. What the second table lists is still **weaker** than it once was.
