# The journal
<!-- Written by "make journal". Do not edit. -->

One file for each key decision: the problem, the options with their numbers, the choice, and what failed. Begin with [incarnations](incarnations.md).
[The glossary](../docs/reference/glossary.md) has the words. There is also a file for [each bug](bugs), for [each changed test](changed-tests),
and for [each series of runs](runs).

## Kubernetes
- [kubernetes-lab](kubernetes-lab.md): A real cluster in the tests, and what it changed in the manifests
- [kubernetes-sites](kubernetes-sites.md): `muster site` on Kubernetes, and an operator's pod with no state
- [manifest-rollouts](manifest-rollouts.md): Zones, backups and upgrades in the manifests
- [pod-lineage](pod-lineage.md): Evidence of death on the pod network
- [pods](pods.md): Pods: coming back with no operator, and testing that without Kubernetes
- [statefulsets](statefulsets.md): One StatefulSet for each voter

## Redis's protocol and programs
- [client-protocol](client-protocol.md): The client protocol
- [one-queue-of-departures](one-queue-of-departures.md): One queue for the connections that have hung up
- [proxy](proxy.md): One address, for programs that do not speak Redis Cluster
- [real-redis](real-redis.md): Checking the commands against a real Redis
- [stock-clients](stock-clients.md): A failover, as Redis's own clients see it
- [the-proxys-speed](the-proxys-speed.md): What keeps the proxy from 150,000 commands a second
- [udsf](udsf.md): A gateway for Nudsf

## A voter
- [bounded-turns](bounded-turns.md): No turn of the loop does unbounded work
- [forgetting-entries](forgetting-entries.md): A voter forgets the entries that every member has stored
- [log-writes](log-writes.md): How the log reaches the disk
- [memory](memory.md): Making `max_store_mib` bound real memory
- [peer-links](peer-links.md): Links that know which copy is speaking
- [replies](replies.md): What two minutes of remembered replies cost
- [routing](routing.md): Routing: telling 2,000 voters who leads 400 groups
- [sizing](sizing.md): Sizing a fleet from its load
- [storage](storage.md): Storage that two processes can share without a lock

## Failovers and restarts
- [a-large-death](a-large-death.md): Noticing a large process's death
- [a-start-on-several-cores](a-start-on-several-cores.md): A start uses several cores, and one still applies the log
- [a-voters-return](a-voters-return.md): Where a voter's return takes its time
- [catch-up](catch-up.md): A leader rations what it sends to a voter that is behind
- [dead-learners](dead-learners.md): A learner that dies
- [fast-failover](fast-failover.md): Replacing a frozen leader
- [full-disks](full-disks.md): A voter on a full disk rejoins with the least room
- [gaps-in-rolling-restarts](gaps-in-rolling-restarts.md): The gaps in a rolling restart
- [grey-failures](grey-failures.md): A leader that loses packets, lacks CPU or cannot reach its witnesses
- [large-restarts](large-restarts.md): A large group restarts without copying its data
- [leader-margin](leader-margin.md): How much slower a leader may be
- [restarts](restarts.md): How long a restart takes
- [rhythm](rhythm.md): Suspecting a leader by its own rhythm
- [slow-disks](slow-disks.md): No timeout has a ceiling, since a disk may be slow
- [slow-leaders](slow-leaders.md): Replacing a slow leader, by measurement
- [slow-machines](slow-machines.md): A busy leader on a slow machine
- [spare-capacity](spare-capacity.md): A catch-up takes only the room that there is
- [split-votes](split-votes.md): Elections on a slow network
- [starved-leaders](starved-leaders.md): Elections on starved machines
- [timers](timers.md): Which adaptive timeouts beat a constant

## Finding what is wrong
- [audit](audit.md): Auditing the promises from outside
- [ci-lanes](ci-lanes.md): CI in two lanes
- [ci-time](ci-time.md): Running CI's steps side by side
- [ci-turns](ci-turns.md): CI gives each kind of work a turn
- [crowded-tests](crowded-tests.md): Tests that a crowded machine broke
- [drills](drills.md): Drills: checking the promises on real processes
- [excuses](excuses.md): What the referee and the audit excuse
- [model](model.md): The model: what Spin can show, and what it took
- [pinning](pinning.md): Pinning formats and behaviour
- [ports-for-tests](ports-for-tests.md): Ports for tests
- [proofs-of-the-limits](proofs-of-the-limits.md): Why the limits cannot be removed
- [proofs-that-were-read-again](proofs-that-were-read-again.md): Nine proofs that were read again
- [real-sync](real-sync.md): Tying an acknowledgement to the real sync
- [relinked-mutants](relinked-mutants.md): A mutant is linked without compiling its importers again
- [shipped](shipped.md): Running the image and the unit
- [simulator](simulator.md): The simulator: what it is made of, what it found, and what it does not find
- [test-tiers](test-tiers.md): Three tiers of tests
- [the-known-failures-of-release-7](the-known-failures-of-release-7.md): What is left of the known failures of release 7
- [weakened-promises](weakened-promises.md): Promises that had become weaker by 85a9e87a

## Hosts and their files
- [bundle](bundle.md): The fleet's files travel as one signed bundle
- [given-up-zones](given-up-zones.md): A zone that was given up stays given up
- [heirs](heirs.md): Heirs replace a dead host, with no controller
- [operators-trial](operators-trial.md): A newcomer runs a fleet from the documents
- [placement-table](placement-table.md): One table of where the voters are
- [placement](placement.md): `init` places the voters once, and writes the result down
- [relocation](relocation.md): Moving voters between hosts
- [rolling-restarts](rolling-restarts.md): Restarts and upgrades, without `ssh`
- [sites](sites.md): Losing a zone, and taking it back
- [stopping-voters](stopping-voters.md): When `muster up` may stop a voter
- [two-sites](two-sites.md): Two sites: no saved write is lost with either
- [witness-hosts](witness-hosts.md): Moving the witnesses' voters between hosts
- [witnesses-beside-data](witnesses-beside-data.md): Witnesses share the groups' hosts only if an operator says so

## Monitoring
- [alerts](alerts.md): What pages, and how a dead group is told from a retired one
- [audit-lines](audit-lines.md): Failed logins, refusals and orders are logged at a bounded rate
- [dropped-events](dropped-events.md): Dropped events are shown, and their buffer has a setting
- [fleet-page](fleet-page.md): Seeing the fleet
- [health](health.md): What "healthy" means
- [top](top.md): `muster top` samples only while someone asks

## Moves and backups
- [backup-format](backup-format.md): A backup is an export of sessions, read from a follower
- [backup-stream](backup-stream.md): A backup that can leave a pod
- [backup](backup.md): A restore empties, loads, and only then opens
- [deeds](deeds.md): The routing map in a resize: only what has moved, and only under the operator's signature
- [leads-on-owners](leads-on-owners.md): Leads on owners and resizes
- [moves-and-marks](moves-and-marks.md): Where moves meet marks
- [moves](moves.md): Moving hash slots
- [ownership](ownership.md): The witnesses' records say who owns a hash slot
- [record](record.md): The record of moves is a cache
- [resize-pace](resize-pace.md): Why a resize delayed other calls
- [resize](resize.md): `muster resize` keeps no plan
- [stale-leaders](stale-leaders.md): A voter that lacks an owner does not lead

## Overload and abuse
- [accounts](accounts.md): Accounts: charge a user, and not only a connection
- [after-an-overload](after-an-overload.md): Where calls wait after an overload
- [crowds](crowds.md): Crowds: handshakes go to callers who will still be there
- [fairness](fairness.md): Fairness: weigh a command before reading it, and wait rather than refuse
- [floods](floods.md): Floods: limiting handshakes that never authenticate
- [one-rule-for-admission](one-rule-for-admission.md): The budget follows the time that an answer takes with no queue
- [overload](overload.md): Overload: the queue was in the sockets
- [past-capacity](past-capacity.md): What a store does past its capacity
- [storms](storms.md): Storms: one budget for the voter, and the excess stays in the clients
- [unread-replies](unread-replies.md): A client that never reads

## Sessions and commands
- [aliases-in-one-round](aliases-in-one-round.md): Creates with aliases, in fewer rounds
- [aliases](aliases.md): Aliases: a second key, with no shared log
- [cache-misses](cache-misses.md): The store touches its memory ahead of time
- [checking-schemas-after-a-loss](checking-schemas-after-a-loss.md): Who checks a Nudsf schema after a loss
- [events](events.md): Events of every kind, timers, and fencing an owner
- [expiry-events](expiry-events.md): Expiry events
- [hashes-and-lists](hashes-and-lists.md): Hashes and lists
- [id-window](id-window.md): The window for IDs
- [large-stores](large-stores.md): Why nine million sessions were slower than a few
- [late-repeats](late-repeats.md): A repeat that arrives after its ID is forgotten
- [once](once.md): An ID on any write
- [passing-aliases](passing-aliases.md): Passing an alias on in a transaction
- [pools](pools.md): Pools of addresses, and fenced counters
- [proxy-for-every-language](proxy-for-every-language.md): The proxy as the client for every language
- [puts-and-patches](puts-and-patches.md): A put needs no read, and a patch is a list of splices
- [reply-ids](reply-ids.md): The hash that finds a remembered reply
- [search](search.md): Searches: one index that only narrows, and lookups that are aliases
- [sessions](sessions.md): A state machine whose replicas agree to the byte
- [slabs](slabs.md): Sessions live in mapped slabs, outside the heap
- [sweeper](sweeper.md): Sweeping unused aliases
- [take-over](take-over.md): Take-over has no index
- [transactions](transactions.md): Transactions

## Speed
- [a-leaders-front-end](a-leaders-front-end.md): A leader's front end gave up a fifth of a microsecond
- [a-leaders-own-time](a-leaders-own-time.md): A leader's own time is spread too thin to cut much
- [aligned-rounds](aligned-rounds.md): Aligned rounds, and what else shortens a receipt
- [benchmark-values](benchmark-values.md): What the benchmark's values hold
- [bursty-and-four](bursty-and-four.md): What made `bursty` and `four` worse than in release 6
- [checkpoint-turns](checkpoint-turns.md): Checkpoints take turns
- [compression](compression.md): Compressing entries and snapshots
- [eight-groups](eight-groups.md): The carrier has eight groups
- [event-loop](event-loop.md): One event loop, and a voter that wakes one thread
- [fewer-bytes-at-full-size](fewer-bytes-at-full-size.md): Fewer bytes at full size
- [fewer-bytes-in-entries](fewer-bytes-in-entries.md): Fewer bytes in entries, and less work to apply them
- [fleet-latency](fleet-latency.md): Latency in a whole fleet
- [homes](homes.md): Homes: leading hash slots from their clients' site
- [idle-groups](idle-groups.md): Idle groups whose sessions can expire
- [io-threads](io-threads.md): A busy loop has helpers move its bytes
- [large-values](large-values.md): Large values, and the pace of checkpoints
- [load-generator](load-generator.md): The load generator
- [long-tails](long-tails.md): Long tails
- [many-clients](many-clients.md): Costs that grow with groups times clients
- [near-witnesses](near-witnesses.md): The near witness
- [one-rule-for-rounds](one-rule-for-rounds.md): One rule for rounds, and a shorter receipt
- [peak](peak.md): The last milliseconds at the peak
- [peers](peers.md): Peers on equal terms, and the rows of the benchmark
- [porters](porters.md): A busy leader's clients are served by threads that own them
- [raft-codec](raft-codec.md): Raft's messages, coded by hand
- [requests-of-a-sync](requests-of-a-sync.md): The requests of a sync
- [round-costs](round-costs.md): What a round costs
- [round-interval](round-interval.md): Rounds that follow the load, and what a witness adds to them
- [rounds-by-rate](rounds-by-rate.md): An interval that follows the rate, and what else a receipt could gain
- [rounds](rounds.md): When a round begins, and who is sent it
- [snapshot-interval](snapshot-interval.md): How often to write a snapshot
- [standard-load](standard-load.md): The standard load, and the floor
- [starved-witnesses](starved-witnesses.md): Fewer rounds do not feed a starved witness
- [stretching](stretching.md): Stretching rounds on a crowded machine
- [the-carrier-through-its-checkpoints](the-carrier-through-its-checkpoints.md): The carrier holds through its checkpoints, but not at 15 ms
- [what-every-copy-pays](what-every-copy-pays.md): What each of the five copies pays for a command
- [what-is-left-to-trim](what-is-left-to-trim.md): What is left to trim in a command
- [where-the-time-goes-on-separate-machines](where-the-time-goes-on-separate-machines.md): Where the time goes on separate machines
- [where-the-time-goes](where-the-time-goes.md): Where the time goes
- [whole-carrier](whole-carrier.md): The whole carrier, with witnesses

## The Go client
- [a-client-of-fewer-instructions](a-client-of-fewer-instructions.md): A client of fewer instructions
- [client-backlog](client-backlog.md): Old calls take only a leader's spare time
- [client-backoff](client-backoff.md): How the Go client backs off
- [client-batches](client-batches.md): One packet each way for each round
- [client-delay](client-delay.md): The delay that the Go client adds
- [client-failover](client-failover.md): How the Go client finds a new leader
- [client-hooks](client-hooks.md): Hooks in the Go client
- [client-integers](client-integers.md): Fences and versions stay plain integers
- [client-misses](client-misses.md): A client that waits less for memory
- [client-on-one-thread](client-on-one-thread.md): A client whose calls stay on one thread
- [client-pipelines](client-pipelines.md): A cheaper Go client, and calls with no goroutine
- [client-queue](client-queue.md): How many calls the Go client lets queue
- [client-test-fleet](client-test-fleet.md): A fleet for an application's tests
- [feature-speeds](feature-speeds.md): The speed of each feature
- [go-client](go-client.md): The Go client has connections of its own
- [many-sessions](many-sessions.md): Many sessions at once, and few groups for each process
- [slow-groups](slow-groups.md): Clients of a group that is short of CPU
- [spare-connections](spare-connections.md): Spare connections
- [two-step-calls](two-step-calls.md): Calls of two steps
- [unreachable-leader](unreachable-leader.md): A leader that one client cannot reach

## The code
- [boundary](boundary.md): Separating what keeps the promises from what only decides when
- [harnesses](harnesses.md): Harnesses: what was merged, and what stays apart
- [one-outside-checker](one-outside-checker.md): One outside checker, of three
- [packages-by-job](packages-by-job.md): Splitting the operator's code by job
- [simplification](simplification.md): Simplifying after fast growth
- [voter-structure](voter-structure.md): One owner for each piece of the voter's state

## The protocol
- [a-quick-restart](a-quick-restart.md): A quick restart does not wait for receipts to stop
- [deleting-marks](deleting-marks.md): Deleting marks from the protocol
- [enrolment](enrolment.md): Giving an older fleet its witnesses
- [handoff](handoff.md): Handing a slot over
- [holders](holders.md): Holders that a resize cannot replace
- [identity](identity.md): Identity: a process is its boot key, and addresses only say where to look
- [incarnations](incarnations.md): A disk never carries a vote
- [marks](marks.md): Noticing a rollback
- [no-older-builds](no-older-builds.md): Running beside one older release only
- [peer-reports](peer-reports.md): What one stolen certificate may say
- [positions](positions.md): Positions that follow a move
- [records-in-doubt](records-in-doubt.md): A record in doubt is the survivor of a lost one
- [recover-from-records](recover-from-records.md): `recover` and `restore` go by the records
- [roll-call](roll-call.md): Restarting a majority
- [short-restart](short-restart.md): A witness still waits for all five slots: the short restart was rejected
- [six-slots](six-slots.md): Witnesses of six slots: four commit, and five restart
- [upgrades](upgrades.md): Letting neighbouring builds share a group
- [witness-founding](witness-founding.md): Founding an era with witnesses
- [witnesses](witnesses.md): Witnesses: the record, and how they run

## Users
- [tls-keys](tls-keys.md): A worn link is replaced, since Go changes no TLS key

## Users and keys
- [credential-files](credential-files.md): Credentials follow their files
- [removed-hosts](removed-hosts.md): What a removed host knows
- [signed-routes](signed-routes.md): Each group signs its own route
- [stolen-keys](stolen-keys.md): Stealing each key in turn
- [users](users.md): Users
- [what-thieves-keep](what-thieves-keep.md): Which of a thief's powers are limits, and which are bugs

## Various
- [certificate-logins](certificate-logins.md): Stock clients log in by certificate
- [dated-ids](dated-ids.md): Dated IDs
- [dns](dns.md): Outlasting DNS
- [older-words](older-words.md): Older words
- [one-release-back](one-release-back.md): Running beside only the last release
- [one-scanner-of-replies](one-scanner-of-replies.md): One scanner of replies
- [open-bugs-of-the-store](open-bugs-of-the-store.md): Bugs of the store and its connectors that stay open
- [operators-leads](operators-leads.md): Suspicions about the operator's tools that led to no fix
- [relayed-reads](relayed-reads.md): Followers relay the reads that cannot follow a redirect
- [the-proxys-order-and-resent-commands](the-proxys-order-and-resent-commands.md): The proxy keeps order only within a hash slot, and takes a resent command for a new one
- [unsafe-defaults](unsafe-defaults.md): Defaults that were called unsafe
- [witness-serving](witness-serving.md): Serving on receipts
