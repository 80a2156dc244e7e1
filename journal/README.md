# The journal

One file for each key decision: the problem, the options with their numbers, the choice, and what failed. [Each bug](#bugs) has a file too. Begin with [incarnations](incarnations.md). [The glossary](../docs/reference/glossary.md) has the words.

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
| [bugs](bugs.md) | a line for every bug found up to `6876a3c`, with its regression test. [Later ones](#bugs) have a file each |

| logs of runs and trials | |
|---|---|
| [promises](runs/promises.md) | every run of the outside check of the promises, and which of them are broken |
| [every-command](runs/every-command.md), [recover-restore-move-backup](runs/recover-restore-move-backup.md) | each command from a stale folder, after a power cut, beside a dead host, and killed halfway |
| [security-table](runs/security-table.md) | the table of SECURITY.md, tried on running fleets |
| [cost-of-the-fixes](runs/cost-of-the-fixes.md) | the fixes of feature level 4, timed against `6876a3c` |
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

## Bugs
Each bug that has been found since `6876a3c` has a file: who found it, how it showed, its cause, the fix, what that cost, and its test. [The README](../README.md#known-issues) describes those that are open.

| copies, old disks and roll calls | |
|---|---|
| [A copy that looks exactly like a restart is seated](bug-a-copy-that-looks-like-a-restart-serves.md) | open, wholly or in part |
| [A leader that had slept through an election called a voter's own disk superseded](bug-a-deposed-leader-calls-a-voters-own-disk-superseded.md) | fixed |
| [A deposed leader told a process in the voter's own directory that it was superseded](bug-a-deposed-leader-condemns-a-retired-process.md) | fixed |
| [A leader that had slept through a roll call was believed on answers from before it](bug-a-deposed-leader-is-believed-on-old-answers.md) | fixed |
| [A voter in a crash loop said that another process held its slot](bug-a-dead-learner-holds-off-its-restart.md) | fixed |
| [A promiser whose disk had stalled, and was then full, kept its group down for minutes](bug-a-promiser-on-a-full-disk-waits-for-minutes.md) | fixed |
| [A leader that slept through a `recover` condemns the recovered disks](bug-a-deposed-leader-condemns-recovered-disks.md) | fixed |
| [A refused copy took the slot once its original died, where superseded storage is rebuilt](bug-a-refused-copy-is-rebuilt.md) | fixed |
| [A leader that had slept still called a voter's own damaged disk superseded](bug-a-sleeping-leader-condemns-a-damaged-disk.md) | open, wholly or in part |
| [A fork goes unnoticed if one side has since had elections and a roll call](bug-a-fork-goes-unnoticed-after-another-roll-call.md) | fixed |
| [A fleet of two groups saved writes that a rollback could lose unnoticed](bug-a-fleet-of-two-saved-unmarked-writes.md) | fixed |
| [A group that had once been alone saved writes with no mark while a move was frozen](bug-a-grown-group-saves-unmarked-writes.md) | fixed |
| [A shrink to two groups retired the only holders of a group's marks](bug-a-shrink-retires-the-only-holders.md) | fixed |
| [A grow that was refused left a lost move in the record, and then could not be finished](bug-a-refused-grow-spoils-the-record.md) | open, wholly or in part |
| [A write that waited for its mark stopped a whole group](bug-a-held-write-stopped-a-whole-group.md) | open, wholly or in part |
| [One forged message could switch the wait for marks off](bug-a-forged-message-switched-the-wait-for-marks-off.md) | fixed |
| [A refused copy made a promise to a roll call that another had overtaken](bug-a-refused-copy-promises-an-overtaken-roll-call.md) | fixed |
| [A refused copy made a promise to an overtaken roll call that had the higher term](bug-a-refused-copy-promises-a-roll-call-with-a-higher-term.md) | fixed |
| [After late marks, a leader that could commit nothing kept its term for minutes](bug-late-marks-keep-a-leader-whose-disk-hangs.md) | fixed |
| [A late refusal made a process in the voter's own directory say that it was refused for good](bug-a-late-refusal-misreports-the-voters-own-directory.md) | fixed |
| [A second process in the voter's own directory said that the storage was foreign](bug-the-voters-own-directory-is-called-foreign.md) | fixed |
| [A recovery deleted a source's copy on the word of an install that had no mark](bug-a-recovery-counts-on-an-unmarked-install.md) | fixed |
| [A mark that a live predecessor stored late was deleted with its subdirectory](bug-a-late-mark-of-a-predecessor-is-pruned.md) | fixed |
| [A learner starts from another history's log, and one disk stops a serving group](bug-a-learner-starts-from-a-rival-log.md) | fixed |
| [Each new leader saved the writes that were waiting for it, though the marks were overdue](bug-a-new-leader-saves-unmarked-writes.md) | fixed |
| [A copy is refused, and is then seated when its original dies](bug-a-refused-copy-is-seated-later.md) | fixed |
| [A refused process that brings no copied data is seated once the voter dies](bug-a-refused-replacement-is-seated-later.md) | open, wholly or in part |
| [Three copies outside a firewall that rejects serve beside their originals](bug-a-rejecting-firewall-forks-a-group.md) | fixed |
| [Voters that restart on their own latest disks do not always rejoin by themselves](bug-a-restart-on-its-own-disk-needs-help.md) | open, wholly or in part |
| [A rollback over the last second of writes went unnoticed](bug-a-rollback-over-the-last-second-went-unnoticed.md) | fixed |
| [A move's source that went back by a moment served beside its target](bug-a-rolled-back-source-serves-beside-its-target.md) | fixed |
| [A fork that `recover` has settled latches the group again after 32 roll calls](bug-a-settled-fork-latches-again.md) | fixed |
| [A reader saw a session expire before that was marked](bug-an-expiry-was-shown-before-its-mark.md) | fixed |
| [`recover` deleted a rolled-back source's only copy, for an install that was never committed](bug-an-uncommitted-install-deletes-a-rolled-back-sources-copy.md) | fixed |
| [Copies that a leader of an older build had refused restart their group](bug-copies-refused-by-an-older-build-restart-the-group.md) | fixed |
| [An empty voter of an added group asked for `recover` while the group only waited for its holders](bug-empty-voter-latches-a-wait-for-holders.md) | fixed |
| [A holder that could not write its disk acknowledged marks as stored](bug-holder-acknowledges-marks-it-has-not-stored.md) | fixed |
| [A host that was restored with its old keys took every mark for "no mark"](bug-mark-under-a-newer-key-taken-for-none.md) | fixed |
| [`rotate routes` voided the marks while the holders were silent](bug-new-keys-leave-a-group-without-marks.md) | fixed |
| [A group did not restart beside holders that had been downgraded](bug-no-restart-beside-downgraded-holders.md) | fixed |
| [A group on old disks served them while the holders of its marks were silent](bug-old-disks-served-while-holders-are-silent.md) | fixed |
| [One disk from a trial of the snapshots outvotes four disks that are right](bug-one-disk-of-another-history-outvotes-four.md) | open, wholly or in part |
| [One group's fault can stop another's writes, or its restart](bug-one-groups-fault-reaches-another.md) | open, wholly or in part |
| [Copies that have been refused restart the group among themselves](bug-refused-copies-restart-the-group.md) | fixed |
| [The disks of a trial restart the group, though they have all been refused](bug-refused-disks-of-a-trial-restart-the-group.md) | fixed |
| [A rollback that no other disk remembers loses saved writes](bug-rollback-that-no-mark-shows.md) | open, wholly or in part |
| [The last leader of a trial latches a group that restarts on its own disks](bug-the-last-leader-of-a-trial-latches-a-restart.md) | open, wholly or in part |
| [Three disks that had visibly gone back lost the last writes, and nothing latched](bug-three-disks-that-went-back-did-not-latch.md) | fixed |
| [Two processes found one era, and a saved write is lost](bug-two-processes-found-one-era.md) | fixed |
| [Writes that were saved while no holder stored marks could be lost unnoticed, without bound](bug-unmarked-writes-lost-without-bound.md) | fixed |
| [Writes that were taken on disks from before a `recover` vanished when the newer disks came back](bug-writes-on-disks-from-before-a-recover-vanish.md) | fixed |

| the operator's commands | |
|---|---|
| [A backup from before a repair restored an alias to the session that had ended](bug-a-backup-before-the-repair-misplaces-an-alias.md) | fixed |
| [After a clock that was ahead, a `recover` gave out lost fences again](bug-a-fast-clock-lets-a-recover-reuse-fences.md) | open, wholly or in part |
| [After a clock that was ahead, a `restore` gave out lost fences again](bug-a-second-restore-reuses-fences.md) | fixed |
| [The operator's wrong clock made a fresh backup look old](bug-a-wrong-clock-makes-a-fresh-backup-look-old.md) | open, wholly or in part |
| [A group that is closed to aliases says that there is nothing to inherit](bug-a-closed-group-says-there-is-nothing-to-inherit.md) | fixed |
| [A voter that hears a deed before it has the operator's key never believes it](bug-a-deed-that-comes-before-its-key-is-never-believed.md) | fixed |
| [After one rolled-back move has been made again, `recover` deletes the only copy of other hash slots](bug-a-later-deed-hides-the-only-copy.md) | fixed |
| [A look-up waits for a group that was once recovered while it served](bug-a-lookup-waits-for-a-group-recovered-while-serving.md) | fixed |
| [After a move and the loss of the operator's key, the fleet cannot be backed up](bug-a-lost-key-after-a-move-blocks-backups.md) | fixed |
| [A lost source's parcel arrives after its recovery, and a hash slot has two owners](bug-a-lost-sources-parcel-makes-a-second-owner.md) | fixed |
| [A move out of a recovered group waits until its target is upgraded](bug-a-move-out-of-a-recovered-group-waits-for-an-upgrade.md) | open, wholly or in part |
| [Replacing the operator's key strands a frozen move for good](bug-a-new-operators-key-strands-a-frozen-move.md) | fixed |
| [The plan of a `recover` counts on a parcel that is dropped a moment later](bug-a-plan-counts-on-a-parcel-that-is-then-dropped.md) | fixed |
| [`recover` without `--confirm` restarts a group, and can lose a write](bug-a-plan-of-recover-restarts-the-group.md) | fixed |
| [A power cut could bring back a subdirectory that had been emptied](bug-a-power-cut-brings-back-an-emptied-subdirectory.md) | fixed |
| [A recovered target waited for a parcel that nobody would send](bug-a-recovered-target-waits-for-a-lost-parcel.md) | fixed |
| [A repair of aliases keeps another group from being recovered](bug-a-repair-of-aliases-holds-up-another-recover.md) | fixed |
| [A repair that suspects both sessions takes the alias from the live one](bug-a-repair-of-all-groups-takes-a-live-sessions-alias.md) | fixed |
| [Undoing a made-up revocation beside another repair revives a real token](bug-lowering-a-floor-revives-a-token.md) | fixed |
| [A repair of aliases gives a live session's alias to one that has come back](bug-a-repair-takes-a-live-sessions-alias.md) | fixed |
| [A repair of aliases undoes a true revocation](bug-a-repair-undoes-a-true-revocation.md) | fixed |
| [An upgrade hides a group's loss, and the repair takes a live session's alias](bug-an-upgrade-hides-a-loss-from-the-repair.md) | fixed |
| [A resize that restarted a retired group closed the fleet's aliases](bug-a-resize-closes-aliases-for-good.md) | fixed |
| [The plan of a restore passes though a host's disk is too small, and the fleet is then down](bug-a-restore-fills-a-shared-disk.md) | fixed |
| [A restore leaves old sessions in a group that a colleague has just added](bug-a-restore-misses-a-move-made-meanwhile.md) | fixed |
| [A new fleet that `restore` has started cannot be pulled](bug-a-restored-fleet-cannot-be-pulled.md) | fixed |
| [An old confirmation of a restore empties a fleet, with no plan](bug-a-restores-confirmation-works-again.md) | fixed |
| [The recover of a serving group with nothing to lose closes it to aliases](bug-a-serving-group-with-nothing-to-lose-is-closed-to-aliases.md) | fixed |
| [An added group latches on its own disks if an older build wrote them all](bug-added-group-latches-after-an-upgrade.md) | open, wholly or in part |
| [`recover` finished a move on an uncommitted install, if its source had lost earlier moves too](bug-an-uncommitted-install-finishes-a-move-from-a-lost-source.md) | fixed |
| [The Go client said that a write had failed, though others had read it before a `recover`](bug-the-client-calls-a-lost-write-unapplied.md) | fixed |
| [A parcel that joined two moves was never delivered, if its target had only one of them](bug-a-joined-parcel-is-never-delivered.md) | fixed |
| [Some pieces of a lost parcel reopened a move that a plan had ended](bug-old-pieces-reopen-a-move-that-a-plan-ended.md) | fixed |
| [A move is recorded as finished on an install that was never committed](bug-an-uncommitted-install-finishes-a-move.md) | open, wholly or in part |
| [`move --finish` freezes hash slots for a group that has been retired](bug-an-unsent-order-freezes-for-a-retired-group.md) | fixed |
| [Nothing warned of the authority's expiry](bug-authority-expires-unannounced.md) | fixed |
| [`rotate authority finish` reported success from a second folder, and did nothing](bug-authority-finish-does-nothing.md) | fixed |
| [`upgrade` and `move` began an outage in a fleet whose marks were not being stored](bug-commands-begin-though-no-mark-is-stored.md) | fixed |
| [Refused copies that had heard only two voters restart their group](bug-copies-that-heard-few-voters-restart-the-group.md) | fixed |
| [`host remove --gone` moved one dead host's voters to another](bug-dead-host-is-given-voters.md) | fixed |
| [A grow places voters on a host that is down, and times out](bug-a-grow-waits-for-a-host-that-is-down.md) | open, wholly or in part |
| [`status` omits a `host remove --gone` that has not revoked its host](bug-status-omits-an-unfinished-removal.md) | open, wholly or in part |
| [`recover` and `restore` go on from five empty disks beside three voters that may be alive](bug-five-empty-disks-need-no-word-on-the-dead.md) | fixed |
| [`form` started a formed fleet afresh from an old folder](bug-form-over-a-formed-fleet.md) | open, wholly or in part |
| [`host remove --gone` accepted a live host after a power cut](bug-gone-accepts-a-live-host.md) | fixed |
| [After a power cut in a rebalance, `host remove --gone` never finished](bug-gone-drops-a-seated-new-home.md) | fixed |
| [A group of an unfinished grow latches on its own disks if no host has noted it](bug-group-of-an-unfinished-grow-latches.md) | fixed |
| [Removing the host `DB1` revoked the certificates of `db1`](bug-host-names-differ-in-case.md) | fixed |
| [`host remove` revoked hosts on which voters were seated](bug-host-remove-revokes-seated-voters.md) | fixed |
| [Moving a hot hash slot took its target far past `max_store_mib`](bug-hot-hash-slot-overfills-its-target.md) | fixed |
| [A command that was killed between the bundle and the other files could not be run again](bug-a-command-killed-after-its-bundle-leaves-old-files.md) | fixed |
| [A `resize` that died just after signing was not finished by running it again](bug-interrupted-publication-is-not-resumed.md) | fixed |
| [A recover that lost writes broke the aliases of sessions in other groups](bug-lossy-recover-breaks-aliases.md) | open, wholly or in part |
| [A recovered group refuses commands on aliases for as long as any other group is down](bug-a-repair-of-aliases-needs-every-group.md) | open, wholly or in part |
| [A group that a `recover` heard on the wrong disks comes back as a second owner](bug-a-group-heard-on-the-wrong-disks-is-a-second-owner.md) | open, wholly or in part |
| [After two groups have had one epoch, some voters' maps stay wrong](bug-maps-stay-wrong-after-two-owners.md) | fixed |
| [A recover in the operator's pod closed a group to aliases, and could not open it](bug-operators-pod-cannot-reopen-aliases.md) | fixed |
| [After a rollback past two moves, `recover` deletes sessions that still exist](bug-recover-deletes-the-only-copy-after-two-moves.md) | fixed |
| [`recover` emptied hash slots whose source still held their parcel](bug-recover-empties-hash-slots-that-a-held-parcel-has.md) | fixed |
| [`recover` went on from an older copy of hash slots than one that it had heard of](bug-recover-goes-on-from-an-older-copy-than-it-has.md) | fixed |
| [A source dropped the parcel that a `recover` had counted on](bug-a-source-drops-the-parcel-that-a-recover-counts-on.md) | open, wholly or in part |
| [A source deleted the parcel that a plan had counted on, because its target was silent](bug-a-counted-parcel-is-deleted-beside-a-silent-target.md) | fixed |
| [An old copy was sent at an epoch that its owner refused for ever](bug-an-old-copy-is-sent-at-a-refused-epoch.md) | fixed |
| [Pieces from a lost source kept an old copy out for ever](bug-a-lost-sources-pieces-block-an-old-copy.md) | fixed |
| [An epoch fell when a group turned out to have a later old copy](bug-an-epoch-falls-over-a-later-old-copy.md) | fixed |
| [`recover` found none of five voters that had all moved](bug-recover-finds-no-voter-that-has-moved.md) | open, wholly or in part |
| [The usual confirmation of `recover` lets two sides serve the same sessions](bug-recover-goes-on-beside-silent-voters.md) | open, wholly or in part |
| [`recover` says that a group needs no recovery, when something is still to be done](bug-recover-says-that-nothing-is-left-to-do.md) | fixed |
| [An edit of `fleet.toml` that `apply` had refused was published by the next `resize`](bug-refused-edit-is-published.md) | fixed |
| [Without TLS, a removed host that booted again kept `recover` from making a plan](bug-removed-host-stands-for-a-slot.md) | fixed |
| [`resize` dropped sessions if a new group had seen those moves already](bug-resize-moves-to-a-group-that-is-ahead.md) | fixed |
| [`resize` reported success beside an added group that was latched on old disks](bug-resize-succeeds-beside-an-unadmitted-group.md) | fixed |
| [`restart` from a folder that had missed a resize took a group's majority](bug-restart-from-an-old-folder.md) | fixed |
| [`rotate hints` succeeded though a serving host lacked the new key](bug-rotate-hints-rejects-aliases.md) | open, wholly or in part |
| [`rotate operator` from an old folder that reached no host took the fleet's files back](bug-rotate-operator-takes-the-fleet-back.md) | fixed |
| [No command took back `user rotate begin`](bug-second-password-cannot-be-taken-back.md) | fixed |
| [`recover` does not end while some hash slots are served by nobody](bug-the-repair-of-aliases-waits-for-unserved-hash-slots.md) | fixed |
| [Two operators could restart two hosts, or begin two authorities, in the same instant](bug-two-operators-in-one-instant.md) | fixed |
| [The systemd unit could not start a host whose name in the fleet was not its `hostname`](bug-unit-needs-the-machines-name.md) | fixed |
| [`muster up` died when the reader of its output had gone, and every voter with it](bug-up-dies-with-its-log-reader.md) | fixed |

| clients, the proxy and expiry events | |
|---|---|
| [A link that went down again and again held an attempt until its ID was forgotten](bug-a-flapping-link-holds-an-attempt.md) | fixed |
| [A slow link hid the age of a backlog, and a write in it was applied twice](bug-a-slow-link-hides-a-backlog.md) | open, wholly or in part |
| [A sound client that gives no name is refused its `watch`](bug-a-sound-client-is-refused-its-watch.md) | open, wholly or in part |
| [The Go client aged a write in doubt from a log time that it had read only on connecting](bug-a-stale-log-time-misjudges-a-writes-age.md) | fixed |
| [A program's own repeat of an ID counts as a new write after a `recover` or `restore`](bug-a-repeat-counts-as-new-after-a-restore.md) | open, wholly or in part |
| [A repeat was applied twice after the restore of a backup from below level 4](bug-a-backup-from-below-level-4-has-no-ids.md) | fixed |
| [A move hid a `recover` below feature level 4 from a write in doubt](bug-a-move-hides-a-recover-from-a-write-in-doubt.md) | fixed |
| [A roll call and a move left a write's outcome unknown, though nothing was lost](bug-a-roll-call-and-a-move-leave-a-write-unknown.md) | fixed |
| [A stock client's own relay can deliver an attempt after its ID is forgotten](bug-a-stock-clients-relay-holds-an-attempt.md) | open, wholly or in part |
| [After a move, the Go client took a consumer's acknowledgement for a lost write](bug-acknowledgement-is-taken-for-a-lost-write.md) | fixed |
| [An old voter's refusal of a question could fail a good call of the Go client](bug-an-old-voters-refusal-fails-a-call.md) | fixed |
| [After a long outage the Go client is slow to find a group whose voters have all moved](bug-client-is-slow-to-find-a-moved-group.md) | fixed |
| [The Go client reported a loss that never happened](bug-client-reports-a-loss-after-many-restarts.md) | fixed |
| [The Go client stopped failing over, and its calls hung without limit](bug-client-stops-failing-over.md) | fixed |
| [A token that anyone can compute gave one alias to two sessions](bug-computed-token-shares-an-alias.md) | fixed |
| [After two changes of `hints.key`, the repeat of an applied write got `ERR`](bug-a-repeat-is-refused-for-its-old-token.md) | fixed |
| [A listing that spanned a `restore` skipped sessions](bug-a-listing-across-a-restore-skips-sessions.md) | open, wholly or in part |
| [A busy Go client shut itself out of a group after a roll call](bug-the-client-shuts-itself-out-after-a-roll-call.md) | fixed |
| [go-redis reported success for a `Watch` that never ran](bug-go-redis-takes-a-redirected-watch-for-success.md) | open, wholly or in part |
| [An ioredis pipeline can take effect out of order](bug-ioredis-reorders-a-pipeline.md) | open, wholly or in part |
| [A `TRYAGAIN` about an alias stops no later command](bug-a-tryagain-about-an-alias-stops-no-later-command.md) | open, wholly or in part |
| [An `EXEC` that was refused for a move had acknowledged its events](bug-a-refused-exec-acknowledges-events.md) | fixed |
| [`EXEC` ran unguarded after a `WATCH` that was too long, or was sent with `ONCE`](bug-exec-runs-after-a-refused-watch.md) | fixed |
| [One frozen hash slot stopped the events and listings of its whole source](bug-frozen-hash-slot-stops-events-and-listings.md) | fixed |
| [A group accepted another group's anchor](bug-group-accepts-another-groups-anchor.md) | fixed |
| [The helpers for Python and Node.js applied a write twice, or called an applied write refused](bug-helpers-write-twice.md) | fixed |
| [With ioredis, a change of leader between `WATCH` and `EXEC` lost an update](bug-ioredis-drops-its-watch.md) | open, wholly or in part |
| [A look-up showed that a session was lost, without ErrLost](bug-lookup-shows-a-loss-without-reporting-it.md) | fixed |
| [A leader that was cut off applied a stock client's old attempt](bug-old-attempt-reaches-a-returning-leader.md) | fixed |
| [One process that refused the login still failed the Go client's calls](bug-one-refused-login-fails-calls.md) | fixed |
| [A transaction that the proxy answered with `OOM` was applied afterwards](bug-oom-in-a-transaction-is-applied-later.md) | fixed |
| [The proxy's timeout did not bound a command that waited behind another](bug-proxy-timeout-starts-late.md) | fixed |
| [The proxy refused a write of 1,023 or 1,024 words](bug-proxy-refuses-the-longest-writes.md) | fixed |
| [rtpengine deleted the saved calls that it could not read during an outage](bug-rtpengine-deletes-calls-that-it-could-not-read.md) | open, wholly or in part |
| [Programs that had hung up filled a proxy with a long timeout](bug-programs-that-have-hung-up-fill-the-proxy.md) | open, wholly or in part |
| [A write that replaced all the labels of the largest session was too big](bug-the-largest-write-is-too-big.md) | fixed |
| [The Go client had no error for a key that holds a hash or a list](bug-go-client-has-no-error-for-a-hash.md) | fixed |
| [A read did not always keep its consumer active for a minute](bug-read-does-not-keep-consumer-active.md) | fixed |
| [A recover stranded the events that a shrink was waiting for](bug-recover-strands-expiry-events.md) | fixed |
| [A repeat that began inside the window of IDs was applied twice](bug-repeat-outlives-the-window.md) | fixed |
| [A repeat with the program's own ID could outlive that ID in the proxy, or on its way there](bug-repeat-waits-in-the-proxy.md) | fixed |
| [After one loss, the Go client did not report a second](bug-second-loss-is-not-reported.md) | fixed |
| [Sessions expired while their group refused writes for want of marks](bug-sessions-expire-while-writes-are-refused.md) | fixed |
| [A shrink never ended while keys kept expiring](bug-shrink-never-ends-while-keys-expire.md) | fixed |
| [A move that was stuck applied a repeated write twice](bug-stuck-move-forgets-replies.md) | fixed |
| [A write was applied twice after its client's machine was suspended](bug-suspended-client-writes-twice.md) | fixed |
| [A raised `suspect_after_ms` let a repeat be applied twice](bug-timeout-shortens-the-window.md) | fixed |
| [`EXPIRED.UNSUBSCRIBE` with a used ID said that there was no such consumer](bug-unsubscribe-ignores-a-used-id.md) | fixed |
| [`Unsubscribe` said "not applied", and had discarded events](bug-unsubscribe-says-not-applied.md) | fixed |

| coming back after faults | |
|---|---|
| [A voter with a damaged inode was never rebuilt](bug-a-damaged-inode-is-never-rebuilt.md) | open, wholly or in part |
| [A salvage that failed could take a directory's only log with it](bug-a-failed-salvage-takes-the-only-log.md) | fixed |
| [A write that failed was taken for a fast disk](bug-a-failed-write-is-taken-for-a-fast-disk.md) | fixed |
| [A follower with less memory than its leader was killed](bug-a-follower-with-less-memory-is-killed.md) | fixed |
| [A log that could not be set aside was deleted by the next restart](bug-a-log-that-could-not-be-set-aside-is-deleted-later.md) | fixed |
| [A power cut during pruning could leave a subdirectory with two names](bug-a-power-cut-gives-a-pruned-subdirectory-two-names.md) | fixed |
| [An interrupted restore could delete a log that it should have set aside](bug-a-restore-reclaims-a-log-that-it-should-keep.md) | fixed |
| [Every roll call fails because its founder never hears of two promises](bug-founder-never-hears-of-the-promises.md) | fixed |
| [A leader hands over during a snapshot, and its successor begins it again](bug-handover-restarts-a-snapshot.md) | fixed |
| [A voter whose disk hangs counts as serving, and can keep its group down](bug-hung-disk-counts-as-serving.md) | fixed |
| [A log that outruns its checkpoint fills the disk for good](bug-log-outruns-its-checkpoint.md) | fixed |
| [A log in large reused files fills the disk before its checkpoint is due](bug-large-spares-fill-the-disk.md) | fixed |
| [On slow disks, two `replace` orders for one slot undo each other for ever](bug-two-replace-orders-undo-each-other.md) | fixed |
| [After 512 failed roll calls, a group on its own disks needs `recover`](bug-many-failed-roll-calls-need-an-operator.md) | fixed |
| [Many expiries in a quiet group deposed its leader](bug-mass-expiry-deposes-a-quiet-leader.md) | fixed |
| [After a fault ends, the outage goes on for as long again](bug-outage-outlasts-its-fault.md) | fixed |
| [A pause during a scan is taken for the speed of the disk](bug-pause-taken-for-a-slow-disk.md) | fixed |
| [Two processes in one directory could remove both of its logs](bug-pruning-and-reclaiming-remove-both-logs.md) | fixed |
| [After a recover that loses nothing, ordinary load fills all five disks](bug-recover-fills-every-disk.md) | fixed |
| [A refusal suggested that a live host was gone](bug-a-live-host-is-suggested-as-gone.md) | fixed |
| [`status` blamed UDP for routes that a new operator's key had voided](bug-status-blames-udp-after-a-new-key.md) | fixed |
| [`replace --all` succeeded without having heard a group](bug-replace-all-succeeds-without-hearing-a-group.md) | fixed |
| [One slot's reseals kept a `replace` of another from ever being logged](bug-reseals-starve-a-replace.md) | fixed |
| [Restarts fill a disk of the documented size for good](bug-restarts-fill-the-disk.md) | fixed |
| [A slow follower is sent hundreds of small entries, one for each sync, in place of a small snapshot](bug-a-slow-follower-syncs-hundreds-of-small-entries.md) | fixed |
| [On a slow network a snapshot never ends](bug-snapshot-never-ends-on-a-slow-network.md) | fixed |
| [Consumers that pile up in moves make a snapshot too large to send](bug-snapshot-too-large-to-send.md) | fixed |
| [After thousands of starts, a voter's own storage could seem superseded](bug-thousands-of-starts-hide-the-committed-seal.md) | fixed |
| [An old file that cannot be deleted makes a voter lose and retake its seat for ever](bug-undeletable-file-costs-the-seat.md) | fixed |

| security | |
|---|---|
| [A backup's manifest shows the newest session's fence](bug-a-backups-manifest-shows-a-fence.md) | fixed |
| [One handshake whose write blocks keeps every other off the port](bug-a-blocked-handshake-keeps-others-out.md) | fixed |
| [News of a recovery with a forged era makes a later snapshot unloadable](bug-a-forged-era-makes-a-snapshot-unloadable.md) | fixed |
| [A parcel that told of an earlier repair reopened a group's aliases](bug-a-parcel-reopens-aliases-with-no-repair.md) | fixed |
| [A revoked certificate keeps a link if its handshake spans the revocation](bug-a-handshake-outlives-a-revocation.md) | fixed |
| [A handshake that is cut short counts as a rejected peer](bug-a-handshake-that-is-cut-short-counts-as-a-rejection.md) | fixed |
| [A command signed its login for another voter's connection](bug-a-login-is-signed-for-another-connection.md) | fixed |
| [One group's malformed route shuts new Go clients out of every group](bug-a-malformed-route-shuts-clients-out.md) | fixed |
| [A thief that has been given a seat can crash the group's other voters](bug-a-seated-thief-crashes-its-group.md) | fixed |
| [A thief that has been given a seat is believed, and can change or destroy its group's sessions](bug-a-seated-thief-is-believed.md) | open, wholly or in part |
| [A stolen voter's folder can pose in a move, a backup or a restore, and have a parcel dropped](bug-a-stolen-folder-poses-in-a-move-or-a-backup.md) | fixed |
| [One `Prepare` leaves a disk that crashes every voter which surveys it](bug-a-stored-ballot-crashes-every-coordinator.md) | fixed |
| [An impostor can choose the term of an operator's order, and so end its group](bug-an-impostor-chooses-the-term-of-an-operators-order.md) | fixed |
| [An impostor's status or plan crashes the operator's commands](bug-an-impostors-answer-crashes-the-commands.md) | fixed |
| [One voter's credentials crash the leaders of other groups](bug-another-groups-reply-crashes-a-leader.md) | fixed |
| [Applied log entries stay in every voter's memory](bug-applied-entries-stay-in-memory.md) | fixed |
| [With `hints.key` alone, a thief could answer that a holder had no mark](bug-hints-key-can-answer-no-mark.md) | fixed |
| [With `hints.key` alone, a thief could forge a holder's receipt](bug-hints-key-can-forge-a-receipt.md) | fixed |
| [HTTP requests without a login take all of a leader's threads](bug-http-requests-without-a-login-depose-a-leader.md) | fixed |
| [Thousands of TLS connections took a small voter past its memory limit](bug-idle-tls-connections-outgrow-a-small-voter.md) | fixed |
| [Listings keep deleted values in the leader's memory](bug-listings-keep-deleted-values.md) | fixed |
| [One certificate can crash or stall any voter of its group with long messages](bug-long-messages-crash-or-stall-a-voter.md) | fixed |
| [One certificate can use up a group's terms, and then `recover` never works again](bug-one-certificate-uses-up-the-terms.md) | open, wholly or in part |
| [One slot's word latches a healthy group](bug-one-slots-word-latches-a-group.md) | open, wholly or in part |
| [One voter's credentials collect clients' passwords, and so open every group](bug-one-voters-credentials-collect-passwords.md) | open, wholly or in part |
| [One user's unfinished commands took a leader past its memory limit](bug-paused-clients-hold-uncounted-input.md) | fixed |
| [Replies that wait inside a transaction are charged to nobody](bug-replies-in-a-transaction-are-not-charged.md) | fixed |
| [Unfinished TLS messages fill a voter's memory](bug-unfinished-tls-records-fill-memory.md) | fixed |
| [One voter's credentials could block the aliases of every group](bug-voter-blocks-other-groups-aliases.md) | fixed |

| the checks themselves | |
|---|---|
| [The drill `rollback` counted on frozen voters to confirm a death](bug-rollback-drill-counts-on-frozen-voters.md) | fixed |
| [The tests of real syncs and of memory limits could skip in CI](bug-tests-of-real-syncs-could-skip-in-ci.md) | fixed |
| [A test could kill its own process group, and CI with it](bug-a-test-kills-its-own-process-group.md) | fixed |
| [A test copied a running fleet disk by disk, and failed now and then](bug-a-test-copies-a-running-fleet-disk-by-disk.md) | fixed |
| [A change of leader made `host remove` refuse, and two tests fail](bug-a-change-of-leader-stops-a-relocation.md) | fixed |
| [A stuck move raised no alert while its group waited for marks](bug-a-stuck-move-pages-nobody.md) | fixed |
| [Two stalls in the last checks are not explained](bug-two-late-stalls-are-unexplained.md) | open, wholly or in part |
| [The audit said "Every promise held" after it had seen writes lost](bug-the-audit-passes-after-lost-writes.md) | fixed |
| [The audit repeated writes after their IDs were forgotten, and blamed the store](bug-the-audit-repeats-a-forgotten-id.md) | fixed |
| [The audit did not judge a session that had a write with no outcome](bug-the-audit-skips-sessions-in-doubt.md) | fixed |
| [The simulator called two true reports of a conflict between moves false](bug-the-referee-rejects-true-conflicts.md) | fixed |
| [The simulator gave a `recover` no time for another group's slow disks](bug-the-referee-hurries-a-recover.md) | fixed |
| [The simulator stopped its clients only for the first group's slow disks](bug-the-referee-keeps-a-slow-disk-under-load.md) | fixed |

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
