# The journal

One file for each key decision: the problem, the options with their numbers, the choice, and what failed. Begin with [incarnations](incarnations.md). [The glossary](../docs/reference/glossary.md) has the words.

| the protocol | |
|---|---|
| [incarnations](incarnations.md) | why a disk never carries a vote |
| [handoff](handoff.md) | how a slot passes from one process to the next, and why not by joint consensus |
| [roll-call](roll-call.md) | how a group restarts once its majority is gone |
| [peer-reports](peer-reports.md) | why a report from one slot is never enough |
| [identity](identity.md) | copies that share names, restarts that change addresses, and what proves a death |
| [marks](marks.md) | how a group notices that its disks have been replaced with older copies |
| [holders](holders.md) | choosing the holders of marks so that any two layouts share one |
| [positions](positions.md) | how a client learns of a lost write after its hash slot has moved |
| [upgrades](upgrades.md) | feature levels, by which neighbouring builds share a group |

| failovers and restarts | |
|---|---|
| [fast-failover](fast-failover.md) | replacing a frozen leader quickly |
| [slow-leaders](slow-leaders.md) | replacing a slow leader, by measurement |
| [split-votes](split-votes.md) | why an election could take seconds on a slow network, and now takes two round trips |
| [leader-margin](leader-margin.md) | how much slower than another voter a leader may be, when busy hosts make the p99 |
| [starved-leaders](starved-leaders.md) | why starved machines held needless elections, the wait that grows with a leader's lateness, and what a deposed leader answers |
| [timers](timers.md) | which adaptive timeouts beat a constant, and which were deleted |
| [dead-learners](dead-learners.md) | how soon a leader gives up on a joining voter that has been killed |
| [catch-up](catch-up.md) | why `replace` stalled, and how a voter catches up unnoticed |
| [restarts](restarts.md) | where the time of a restart goes |
| [slow-disks](slow-disks.md) | why no timeout has a ceiling |
| [full-disks](full-disks.md) | how a voter on a full disk rejoins |

| moves and backups | |
|---|---|
| [moves](moves.md) | moving hash slots between groups with every promise intact |
| [moves-and-marks](moves-and-marks.md) | why a parcel waits for marks |
| [stale-leaders](stale-leaders.md) | who may lead after missing a resize |
| [record](record.md) | why `moves.json` is only a cache, and how `recover` makes a rolled-back move again |
| [resize](resize.md) | a command that keeps no plan, and the clients around a move |
| [deeds](deeds.md) | how the routing map learns of moves, and why that needs the operator's signature |
| [resize-pace](resize-pace.md) | why a resize delayed other calls, and how moves are paced |
| [backup](backup.md) | a restore that empties, loads and only then opens |
| [backup-format](backup-format.md) | a backup that cannot vote, and what taking one costs the clients |
| [backup-stream](backup-stream.md) | a backup that can leave a pod |

| sessions and commands | |
|---|---|
| [sessions](sessions.md) | a state machine whose replicas agree to the byte |
| [slabs](slabs.md) | why sessions live outside the Go heap |
| [cache-misses](cache-misses.md) | touching memory ahead of time, in applying commands and in loading replies |
| [aliases](aliases.md) | secondary keys that stay unique, with no shared log |
| [passing-aliases](passing-aliases.md) | how a transaction gives one session's alias to another, without the alias's group |
| [sweeper](sweeper.md) | why leaders poll for unused aliases, and how fast |
| [take-over](take-over.md) | why listing by owner scans |
| [expiry-events](expiry-events.md) | events kept only for named consumers, and none lost in a mass expiry |
| [transactions](transactions.md) | `WATCH` in a replicated log, and all or nothing with one remembered reply |
| [once](once.md) | an ID on any write, with no growth in what a voter remembers |
| [id-window](id-window.md) | a setting on which replicas must agree, though each reads its own file |
| [late-repeats](late-repeats.md) | a repeat that a frozen client, relay or group holds until its ID is forgotten |
| [reply-ids](reply-ids.md) | why replies are found by SHA-256, and how a serving group changes its hash |
| [hashes-and-lists](hashes-and-lists.md) | each as one value, what a command on a large one costs, and what old builds make of them |

| Redis's protocol and programs | |
|---|---|
| [client-protocol](client-protocol.md) | why Redis Cluster, and what stock clients really do |
| [real-redis](real-redis.md) | checking the plain commands against a real Redis |
| [stock-clients](stock-clients.md) | a failover as go-redis, redis-py, ioredis and node-redis see it |
| [proxy](proxy.md) | one address for programs that do not speak Redis Cluster, and what it may tell them |

| the Go client | |
|---|---|
| [go-client](go-client.md) | why the client has its own connections, and reads and writes them in turns |
| [client-queue](client-queue.md) | the garbage collector in an overload, and how many calls may wait |
| [client-failover](client-failover.md) | finding a new leader without polling |
| [spare-connections](spare-connections.md) | why a client keeps an idle connection to every follower, and what that costs |
| [slow-groups](slow-groups.md) | why the Go client searches less eagerly for a new leader when a group is only slow |
| [client-backoff](client-backoff.md) | how the Go client backs off without slowing a failover |
| [client-delay](client-delay.md) | where the Go client added a millisecond to every call |
| [client-batches](client-batches.md) | what a round costs a machine, why a client sends one batch for each round, and a dozen things that gained nothing |
| [many-sessions](many-sessions.md) | one call for many sessions, and telling a load balancer which group a key is in |
| [two-step-calls](two-step-calls.md) | making a look-up by alias, or a create with aliases, wait for only one round |
| [unreachable-leader](unreachable-leader.md) | how a client gets through to a leader that it cannot reach, and why no leader moves for it |
| [client-hooks](client-hooks.md) | why a hook only watches |
| [client-test-fleet](client-test-fleet.md) | why `clienttest` starts real voters, and is no fake |
| [client-integers](client-integers.md) | why fences and versions have no types of their own |

| a voter | |
|---|---|
| [storage](storage.md) | a log that two processes can share without a lock |
| [log-writes](log-writes.md) | how the log reaches the disk |
| [replies](replies.md) | two minutes of remembered replies, on disk and in memory |
| [memory](memory.md) | making `max_store_mib` bound what a voter really holds |
| [forgetting-entries](forgetting-entries.md) | why a bulk load was held in memory twice |
| [peer-links](peer-links.md) | links that know which copy is speaking |
| [routing](routing.md) | telling 2,000 voters who leads 400 groups |

| overload and abuse | |
|---|---|
| [overload](overload.md) | keeping goodput at five times the peak |
| [fairness](fairness.md) | what a command weighs, who goes next, and why overload no longer refuses part of a pipeline |
| [accounts](accounts.md) | charging a user, and not only a connection, for memory, connections and time |
| [unread-replies](unread-replies.md) | what a voter does with a client that never reads |
| [floods](floods.md) | limiting handshakes that never authenticate |

| users and keys | |
|---|---|
| [users](users.md) | limits that cover aliases, listings and events, and voters that hold no password |
| [credential-files](credential-files.md) | how a running voter takes up a new certificate or password |
| [signed-routes](signed-routes.md) | why each group signs its route, and how checking them was made cheaper |
| [removed-hosts](removed-hosts.md) | making the keys of a removed host useless |
| [stolen-keys](stolen-keys.md) | what a thief of each key could keep after the owner had followed the runbook, and what wrong clocks and bad bundles did |

| hosts and their files | |
|---|---|
| [placement](placement.md) | why addresses are written out, and how leaders are balanced by choosing slots |
| [bundle](bundle.md) | how the fleet's files spread, and why no old, forged or stolen one does lasting harm |
| [operators-trial](operators-trial.md) | what tripped two newcomers who ran fleets from the documents, making mistakes on purpose |
| [relocation](relocation.md) | moving voters between hosts, with no record but the file and the rosters |
| [rolling-restarts](rolling-restarts.md) | restarting and upgrading hosts in turn, without `ssh` |
| [stopping-voters](stopping-voters.md) | when `up` may stop a voter that `fleet.toml` leaves out |

| monitoring | |
|---|---|
| [health](health.md) | what `status` calls healthy |
| [alerts](alerts.md) | what pages, and how a dead group is told from a retired one |
| [fleet-page](fleet-page.md) | machines, percentiles over a range and events, with nothing kept in the voters |

| Kubernetes | |
|---|---|
| [pods](pods.md) | why voters use the host's network on Kubernetes, and how that is tested without Kubernetes |
| [statefulsets](statefulsets.md) | why each voter has a StatefulSet of its own |
| [manifest-rollouts](manifest-rollouts.md) | no three pods in a zone, scheduled backups, and upgrades in waves |

| speed | |
|---|---|
| [load-generator](load-generator.md) | an open loop that checks every answer |
| [standard-load](standard-load.md) | a load that calls as network functions do, the floor beneath it, and what limits its p99 |
| [event-loop](event-loop.md) | what a wake-up costs, and a voter that wakes one thread |
| [rounds](rounds.md) | when a round begins, and why only two followers get it at once |
| [round-costs](round-costs.md) | counting a round's wake-ups, packets and syncs, and what could be avoided |
| [many-clients](many-clients.md) | costs that grow with groups times clients: consumers, the sweeper, and what breaks at 4,000 groups |
| [stretching](stretching.md) | why rounds do not slow down by themselves on a saturated machine |
| [peak](peak.md) | the last milliseconds at the peak, and why not 850,000 on one disk |
| [snapshot-interval](snapshot-interval.md) | why fewer snapshots made the disk slower |
| [large-values](large-values.md) | why 4 KiB values seemed slow, and how fast a checkpoint is written |
| [idle-groups](idle-groups.md) | why an idle group commits its clock only every ten seconds |
| [fleet-latency](fleet-latency.md) | what the whole fleet's p99 and CPU are made of, and which changes to rounds, packets and the client helped |

| the code | |
|---|---|
| [voter-structure](voter-structure.md) | one owner for each piece of state, and how that was shown to change nothing |
| [boundary](boundary.md) | separating what keeps the promises from what only decides when |
| [simplification](simplification.md) | which functions had been written twice, and why the code is no shorter for merging them |
| [harnesses](harnesses.md) | which launchers and fault injectors were merged, and which stay apart |

| finding what is wrong | |
|---|---|
| [model](model.md) | what Spin can show about handoffs and roll calls, and what it took |
| [simulator](simulator.md) | the production code under 100,000 seeds, and what random search misses |
| [pinning](pinning.md) | golden formats and trace digests |
| [real-sync](real-sync.md) | showing that an acknowledgement depends on the real sync |
| [drills](drills.md) | faults under load, and judging the record |
| [audit](audit.md) | attacking the promises from outside, and how the audit was itself tested |
| [shipped](shipped.md) | running the image and the systemd unit with no registry, and what that found |
| [changed-tests](changed-tests.md) | a review of every test that was changed along with its code, and which had been eased |
| [crowded-tests](crowded-tests.md) | tests that failed on a crowded machine, how they were found, and elections that did not end |
| [ci-time](ci-time.md) | running CI's steps side by side |
| [bugs](bugs.md) | a line for every bug found, with its regression test |

| logs of runs and trials | |
|---|---|
| [attack on moves](runs/attack-on-moves.md) | what a review broke where rollbacks, shrinks and old folders meet, and what held |
| [scale-one-machine](runs/scale-one-machine.md) | 2,000 voters on one machine, and a collapse |
| [scale](runs/scale.md) | the whole fleet on a hundred machines, and why it missed 15 ms |
| [scale-faults](runs/scale-faults.md) | drains, lost zones and slow machines on a tenth of the fleet, and why they broke 15 ms |
| [whole-fleet](runs/whole-fleet.md) | why 400 groups missed 15 ms through the shipped client, and how much of that is the machines |
| [scale-slack](runs/scale-slack.md) | the faults of scale-faults again, once those batches had freed some CPU, and catching up from the log |
| [scale-plain-load](runs/scale-plain-load.md) | a tenth of the fleet and the whole, through faults and power cuts, with one client to each group |
| [scale-standard-load](runs/scale-standard-load.md) | the first run of the whole fleet with many clients, and the runs of a tenth that the results leave out |
| [first-use](runs/first-use.md) | what confused a new user, and what changed |
| [first-benchmarks](runs/first-benchmarks.md) | the first release's figures on one machine |
| [earlier-benchmarks](runs/earlier-benchmarks.md), [one-machine](runs/one-machine.md), [against-2d2e0b2](runs/against-2d2e0b2.md), [one-machine-4e8ea2e](runs/one-machine-4e8ea2e.md) | later runs on one machine |
| [scale-first-release](runs/scale-first-release.md) | the first release on several machines, and with 2,000 voters on one |
| [proxy](runs/proxy.md) | the delay that the proxy adds, its throughput, and real programs on it |
| [data](runs/data) | the files that those runs produced |
| [drills](runs/drills.md), [simulator](runs/simulator.md), [audits](runs/audits.md) | earlier drills, searches and audits |

## Older words
An entry keeps the words of the day on which it was written. The code and the documents now use those on the right.
A few old words remain in stored or sent formats, such as the suffix `.annex` and the JSON fields `pledge` and `farewell`.

| then | now |
|---|---|
| annex | reply segment |
| caller (of a roll call) | coordinator |
| dice; mischief | the simulator's random number generator (`rng`); its adversary |
| errand | a blocking call made on the event loop |
| farewell | shutdown notice |
| `Fence`, `Found`, `Promise` (messages); pledge | `Rejected`, `BeginEra`, `Prepare`; ballot |
| gauge, stopwatch | the estimators of sync time and round-trip time |
| hearsay; inquiry, opinion | peer reports; roster request, roster reply |
| holding | storage summary |
| lull | idle gap |
| note; glance, look | manifest; reading the manifests, scanning the logs |
| ration | catch-up budget, or byte limit |
| stranger | unauthenticated peer |
| tidy, chore | maintenance, task |
| toll, purse, lobby | the handshake limiter and its token bucket |
| witness | in a drill, the recorder; in the protocol, a process that answers a survey or reports a fork |
