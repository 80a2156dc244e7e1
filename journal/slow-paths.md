# Restarts, calls of two steps, large values, idle groups, and the window for IDs

Unless said otherwise, figures are from a 32-vCPU Xeon virtual machine that had other work too. Some builds were measured before a rebase, so the commit named for them has a few more changes from elsewhere.

## A restart at 90,000 a second

The target is ready in 2 s, and `47451f2` took 2.4 to 4.1. A build with extra log lines showed where a follower's time went
(`go run ./tools/measure ready --rate 90000 --age 125s`; the first column had an age of 100 s). Seconds, for two and three restarts:

| step | before | no rests on a quick disk | and cheaper loading |
|---|--:|--:|--:|
| scan the directory, twice | 0.20, 0.22 | 0.19, 0.24, 0.23 | 0.28, 0.27, 0.25 |
| load the snapshot and replay the log | 0.58, 0.62 | 0.62, 0.75, 0.79 | 0.62, 0.58, 0.58 |
| write its own copy | 1.13, 1.42 | 0.56, 0.64, 0.58 | 0.77, 0.56, 0.63 |
| catch up | 0.58, 0.70 | 0.43, 0.53, 0.50 | 0.51, 0.46, 0.47 |
| **from start to seated** | 2.50, 2.96 | 1.79, 2.16, 2.10 | 2.16, 1.87, 1.92 |

- **Half of the copy was rest.** The writer slept for as long as each 256 KiB step had taken, to leave the disk to its neighbours. A step of under 1.5 ms
  cannot have delayed them by more, so it now earns no rest. On a crowded disk steps are slower, and the rests return by themselves.
- **Three tenths of the loading was page faults,** and over two fifths of that was second faults. A fresh page that is read before it is written is first mapped to
  the kernel's page of zeros, and then copied, with a flush of every processor's TLB. Go's check for a nil pointer is such a read.
- Whatever is saved early is saved again in catching up, since less has been written meanwhile.

The target was still missed. At 3d2710f, on an otherwise idle 32-vCPU EPYC, a follower was ready after 7.9, 2.6 and 3.7 s, and the leader after 2.6, 2.4 and 2.7.

Not built: keeping the old reply segments by hard link, which would save most of the copy, because a process must never depend on bytes that another may
reuse. Nor a larger catch-up budget, which the leader's clients would pay for.

### The restart that took 7.9 s

The first guess was the rests that a voter takes on a crowded machine, since on a busy 32-vCPU Xeon they made every restart take 7 to 8 s. But its logs showed
something else too: each of those voters loaded its whole log, and was then sent a snapshot. A quiet machine later showed the same in a restart of 7.3 s, with no rests.
The leader had dropped the entries that it needed, and there were three ways for that to happen (f36ad94):

- The leader kept entries for the dead incumbent for only 3 s, and the learner is silent while it reads its log. It now keeps them while that slot has a learner that is restarting.
- The learner's first answer, which says where its log ends, waited behind the copy that it was writing. Until then the leader took it to be up to date. That answer is a rejection
  and promises nothing, so it now leaves at once.
- Followers kept entries for only 3 s, so a change of leader lost them. They now keep them as long as the leader does while a voter is missing.

Two more changes (10d1e26): the copy prepares each step while the disk takes the one before, and a voter rests only if the machine has no two cores to spare.
`go test ./internal/protocol/replica -run x -bench Restart` times the steps alone. On the Xeon a scan took 0.07 s, loading 0.48 and the copy 0.42. Turning off the collector did not speed up loading.

On an otherwise idle 32-vCPU EPYC, in turn, with `go run ./tools/measure ready --rate 90000 --age 125s --hurry 2.5 --trials 1`:

| seconds until ready | before f36ad94 | with these changes |
|---|---|---|
| a follower | 7.3, 2.8, 2.4 | 1.9, 2.2, 2.1 |
| the leader | 2.5, 2.4, 2.5 | 1.9, 2.1, 1.9 |
| all five | 4.0, 3.9 (the first run was cut short) | 4.0, 3.7, 4.0 |

**So 2 s is met in three restarts of six.** What remains is in proportion to the remembered replies, so a shorter `id_window_seconds` should shorten it.
Sending the learner entries while it writes its copy would save perhaps 0.4 s. That was not built: Raft sends more only after an acknowledgement, and a learner's counts once it is seated.

## A learner that dies

A voter that was killed before it was seated, and came back at another address, waited 10 s for its dead predecessor, or 20 s the second time. The leader cannot just drop a silent learner,
because a learner is silent while it reads its log. But a claimant that has the learner's seal or address is most likely its restart. So the learner then gets 500 ms and its reported disk time, as an
incumbent does. If that was wrong, the next learner gets twice as long.

A throwaway simulation moved one voter three times, at random moments, in each of 300 seeds. The time from its last start until it was seated fell from a median of 7.2 s (at most 10.7) to 0.3 s (at most 1.9).
With power cuts that kept their addresses, the same simulation never took over 2.1 s, even before the change. So **the 21 s seen in real power cuts was not reproduced**. The needless snapshots above
may explain it, since a snapshot is paced to take up to 16 s. Those cuts have not been repeated.

One of 2,000 random seeds then showed an older bug. A learner was abandoned as soon as it was silent and another process claimed from its address, and nothing doubled that time. That now takes a closed connection too.

## Voters that return together

`go run ./tools/measure --secure --fleet 10 together` gives each slot two cores, kills the twenty voters of two slots, and starts them again four seconds later.
In one run they were ready in 2.4 s. Write p99 was 9.2 ms before, 21.8 while they were down (four groups lost their leader), 14.0 while they returned, and 10.8 after.
So voters that return to machines of their own were left alone. This does not cover voters that start on a machine where others are leading.

## Calls of two steps

A create with aliases reserves them and then writes; a look-up resolves the alias and then reads. On several machines their p99 was 27 and 23 ms, where one
step has about 12. No tuning can put two such steps under 15 ms, so the options were ways to take only one.

| option | |
|---|---|
| begin a round at once for a first step | The leader does not even read its clients between rounds, and at the usual mix this would add, by estimate, half as many rounds again. Not built |
| resolve the alias from the leader's memory, with no round | Safe, since the second step checks. But it still waits to be read, and behind the connection's earlier replies. Not built |
| reserve and write at the same time | The session would be visible before the create could fail, so it needs [intents](aliases.md#the-options). Not built |
| **guess the key** from this client's earlier calls, and resolve meanwhile | No two sessions carry one alias, so finding it there settles the matter. A wrong guess costs one more read and no time |
| **`Client.Reserve`**, for an application that knows its aliases before it has the value | The first step still happens, but nobody waits for it |

On loopback, with TLS, in one run of `go run ./tools/measure --secure --fleet 4 aliases --sessions 2000`:

| | p50, ms | p99 |
|---|--:|--:|
| create with three aliases | 7.6 | 11.0 |
| the same, reserved ahead | 3.1 | 5.5 |
| a client's first look-up of an alias | 7.2 | 9.9 |
| a later one | 3.0 | 5.6 |

A client keeps at most 65,536 guesses, so one that looks up millions of aliases evenly gains little from them.

### A second attempt

Two of the options that had been passed over were then built (162e87d), in forms that avoid their faults.

- **The leader guesses.** On reading `ALIAS.GET` it at once sends what its memory says, ahead of the replies that the connection still awaits. The client sends the second step on that guess.
- **An urgent client.** Its input wakes the leader, and begins a round after a quarter of the usual wait. It is an option, since each such round costs as much as a full one.

These runs had 42 groups on 21 two-core machines, at the standard load from two other clients. Each took 10 s, in turn, with `scale aliases` and 100 sessions a second. Times are p99 in milliseconds:

| | before | the leader guesses | and the client is urgent |
|---|---|---|---|
| a first look-up | 19.9, 17.5, 23.9 | 15.0, 14.4, 13.4 | 13.5, 9.7, 12.2 |
| a create with three aliases | 21.6, 22.8, 26.5 | 23.3, 22.5, 18.4 | 17.6, 14.2, 15.7 |
| six times as many sessions: a first look-up | 20.0, 19.6 | 17.2, 15.0 | 17.4, 16.8 |
| the same: a create | 22.2, 21.7 | 27.9, 21.0 | 25.9, 23.5 |
| 100 again, once the load's clients set the pace (f77e46e): a first look-up | 17.3, 17.8, 17.4 | 11.3, 12.0, 11.8 | 8.3, 8.7, 8.7 |
| the same: a create | 18.0, 19.5, 18.2 | 18.2, 19.4, 19.2 | 13.8, 13.7, 15.0 |

At the higher rate, urgent calls were about a tenth of all calls. They added a fifth to the disks' writes, raised the other calls' p99 from about 13 to 16, and gained nothing at the p99 themselves.
**So the look-up meets 15 ms. The create meets it only through an urgent client with few calls, or with its aliases reserved ahead.**

A client that sets the pace would have lost the gain, since each step waits for its next batch. So it sends the first step early and alone, and that begins no round (3520817). On loopback, on four cores, with
`go run ./tools/measure --secure --fleet 2 aliases --busy --sessions 2000`, a first look-up went from a p99 of 11.6, 11.3 and 10.0 to 7.0 and 7.5. A repeated one takes 6.5. That was not measured between machines.

Still not built: writing the session as an intent while its aliases are being reserved. Whoever finds an unfinished intent could complete it, so it would be safe. But every read, listing, expiry, move and backup would have
to know of intents, each create would need one more write, and it would still wait for the slowest of four groups.

## Large values

The runs with 4 KiB values had a p99 of 46 and 59 ms. **That was not reproduced.** On another set of 21 two-core machines the same storage code gave 14.7 to 18.6, so most of the difference is the machines', and no change here explains it.
Each suspect was then tried alone:

| | what was seen |
|---|---|
| zeros ahead of the log, on and off every 5 s (48a6ca2, removed in 66c268b) | The same p99, of about 17. Without zeros a machine wrote 39 MB a second, not 51, but made a sixth more requests of its disk and used more CPU. They stay |
| the disk altogether: data in memory | p99 about 14 in most seconds, so the disk is worth 2 or 3 ms |
| fresh files | Once every voter was reusing its files, after two minutes, the p99 was 14 too. Short runs of a new fleet see the worse time |
| checkpoints | Each took 3 or 4 s, and those seconds had a p99 of 20 to 25, as all groups began together |

So a checkpoint is now written at only twice the rate at which the log grows, but at 5 MB a second or more, and at the old pace if the log stands still (f77e46e). In turn, over 125 s with one checkpoint on each voter:

| | at the old pace | spread out |
|---|---|---|
| p99 | 16.2, 15.2, 14.7 | 16.8, 15.1, 14.3 |
| p99.9 | 37, 31, 27 | 34, 30, 23 |
| the worst 5 s of the checkpoints: the median second's p99 | 23, 17, 19 | 19, 17, 16 |

The evidence is weak: the peaks are lower, and the whole run's p99 is the same. It costs up to half a snapshot more log on disk, and keeps old copies of changed sessions in memory for longer.

The run with data in memory has no valid final check. The script stopped its voters and formed a new fleet in their place while the sessions were being read back, so most of them were reported lost.

### The bad seconds were the network's
Single seconds still had a p99 of 30 to 160 ms, with data in memory too. A real-time thread on every processor, and a loop of small syncs, saw no stall in any of the five such seconds that they watched.
The groups' longest gaps, of 50 to 165 ms, gave it away. They came at the same time by the clock, every two minutes, in fleets that had been started afresh: one group's at 29 s past each odd minute, in five fleets.
Groups stalled together in small sets, or all those of one client at once. So each of these machines seems to lose its network for a moment every 120 s. A figure for p99.9 or the longest call on them includes that.

## Idle groups whose sessions can expire

2,000 idle voters took 4.9 cores, against 2.9 when empty. The earlier guess had been marks. It was log time: such a group committed it every 2 s, and each entry is five syncs and their wake-ups.
Committing it every 10 s would have made sessions expire up to 10 s later for each change of leader. So every voter now times how long it went on hearing the leader after the last entry that it applied, and a new leader adds that (297e7a2).
That cannot make a session expire early. A roll call still loses the time, which in an idle group is now up to 10 s.

On an otherwise idle 32-vCPU EPYC, in turn, with `go run ./tools/measure --fleet 400 marks --rate 0 --duration 10s`, the fleet took 4.42, 4.65 and 4.36 cores before, and 3.95, 3.75 and 4.02 after.
Empty, it took 2.9 to 3.6 with either build. **So the limit of 4 is met with no margin.** Most of the cost is there with no session at all, and that part was not looked into.

## The window for IDs

Replicas must agree on when a reply is forgotten, but each voter reads `fleet.toml` for itself, at its own restart.

| option | |
|---|---|
| each voter uses its own setting | Replicas would differ on whether a repeat takes effect |
| a replicated setting, changed by an entry | It needs a snapshot item, and a rule for when a new leader's value takes over |
| a field in each write | The write's bytes are hashed to detect a reused ID, so a repeat through another leader would be refused |
| **the leader states it at the start of every entry** | About twenty bytes a round, nothing in snapshots, and nothing at all for the default |

So a write is remembered for the window of the voter that took it, which is the voter that the client can ask (`CLIENT IDWINDOW`). The Go client asks
in its greeting, and stops repeating a call in time for the shortest window that the call has met. Replies must leave their queue in order, so
after the window shrinks, new ones are kept until the last old one goes.
