# Routing: telling 2,000 voters who leads 400 groups

## The problem
A stock Redis client asks any one voter for `CLUSTER SLOTS` and believes the answer. So every voter needs
every group's leader, within a second or two of an election, with no central process. Three things make that hard:

- **An idle fleet must stay idle.** The budget was under one core for 2,000 processes. Waking a Go process costs
  more than anything it then does, so the thing to count is wake-ups.
- **Elections come in waves.** Losing a fifth of the hosts can mean hundreds at once, just when CPU is short.
- **A group may lose itself.** If all five pods move, there is no leader to publish anything, and no process knows
  where the other four are.

All figures are from a 32-vCPU Xeon 2.3 GHz virtual machine that was shared with other work, over loopback.

## memberlist, measured and dropped
HashiCorp's memberlist is the obvious library. We ran v0.7.0 with encryption on, one process a member, and summed
`/proc/*/schedstat` over 30-second windows once all had joined (`internal/serve/routes/memberlist` in commit cb36134, since removed).

| 300 idle members | cores, five windows | scaled to 2,000 |
|---|---|---|
| LAN timing | 0.64, 0.57, 0.57, 0.57, 0.60 | 3.8 or more |
| WAN timing | 0.19, 0.18, 0.17, 0.17, 0.17 | 1.1 or more |

The last column is arithmetic, not a measurement: 2,000 were not run. It is a floor if each member's cost does not
fall as the fleet grows, and a member's periodic exchange carries the whole member list. Joining took 2.0 and 1.6 cores for the first window.
Even WAN timing, which gossips only twice a second, spends the whole budget.

It also solves another problem. Its work goes into finding out who is dead, which Raft already knows where it
matters. What we need, a table of 400 small values with an order, we would still have had to write on top.

## What we built
**Most of the map never travels.** Everybody has `fleet.toml`, and leaders drift back to their preferred slots. A voter
speaks only if its own map is wrong about its own group. Routes are ordered by (era, term, roster version), so no clock is trusted.

**Rumour** over four fixed rings. Each ring is a shuffle of the fleet that all compute alike. With fresh random
targets, a fan-out of four misses about 2% of voters by chance (e^-4); on rings each voter has exactly four
predecessors, so it is missed only if all are down. Fixed neighbours also let DNS answers be reused. A de Bruijn
graph is shallower, but on paper it puts all of a voter's predecessors in one slot, which is often one host. A voter sends at once if it has
been quiet for 150 ms, and otherwise batches: a lone election is not delayed, and a wave is gathered.

**Repair.** One 531-byte digest to a random voter every 5 s, answered only if it differs. This is the whole idle cost.

**Rendezvous.** A moved process with no leader tells the ten voters of the next two groups, which tell it who else
has called. We first meant to gossip claimants' addresses like routes. But they have no term to order them by, and
would need expiry by a clock. Kept by ten voters for 30 s, they need neither.

## Numbers, at 2,000 voters
`go test -bench . -benchtime 5x ./internal/serve/routes`. The second run came after the two fixes below, on a busier machine (load 12 against 5);
we did not separate the two causes.

| real sockets | first run | second run |
|---|---|---|
| idle, 2,000 processes | 0.26 cores | 0.37 cores |
| one election, until all know | 33 ms; 0.15 core-seconds | 51 ms; 0.23 core-seconds |
| 400 at one instant, until all know all | 1.0 s; 4.9 core-seconds | 1.3 s; 7.2 core-seconds |

The last two rows have all the voters in one process with `GOMAXPROCS=6`, which flatters the CPU figure. The idle row
includes 2,000 otherwise idle Go runtimes.

| fake clock, 1 ms a hop (`go test -v`) | 95% know all | all know all | datagrams |
|---|---|---|---|
| idle | | | 401 a second |
| one election | | 7.5 ms | 8,000 |
| 400 leaders die, elections over 1 s | 0.8 s after the last | 1.2 s | 92,000 |
| the same, with 5% loss | 0.8 s | 8.4 s | 96,000 |

## What went wrong
- **A rumour can die at its source.** With a fifth of the fleet down, all four neighbours are down for 0.16% of voters. That
  sounded negligible until 400 of them spoke at once: in the first run of the wave test, 0.06% of voters knew everything two seconds later. A voter
  that makes news now also repairs at its quickest pace.
- **News is passed on only by those to whom it is new.** After a partition, a voter whose four predecessors were all on the
  far side never heard that side's news: 1% were still wrong 5 s after the heal. Rumours now end with a checksum of the
  sender's whole map, and a voter that differs repairs within a second. All knew after 1.05 s, and the slowest voter in the wave
  went from 4.0 s to 1.2 s. Under loss it did not help the slowest (7.6 s before, 8.4 s after).

## Signed routes
At first one key, `hints.key`, vouched for everything. So any voter's credentials could misdirect every group's clients. Now each group signs its own route.
Every voter checks every new route, so the cost is that of one check, times 2,000 for an election and 800,000 for the worst wave.

| a route carries | bytes | to check | |
|---|---|---|---|
| nothing | about 12 | | as it was |
| a voter's certificate and its signature | about 600 | two P-256 signatures, 84 µs each | no new credential, but two routes to a datagram, and routes that stop verifying when the authority is rotated. Not built |
| a signature over its addresses only | about 12, unless a voter moved | seldom | a forger could still name a dead voter as every group's leader. Not built |
| **its group's Ed25519 signature** | about 76 | 50 µs | chosen. Every voter has the public keys, in `routes.pub` |

| 2,000 real sockets in one process, on 7 busy cores | unsigned | signed |
|---|---|---|
| one election, until all know | 71 ms; 0.15 core-seconds | 181 ms; 0.43 core-seconds |
| 400 at one instant | 2.2 s; 6.1 core-seconds | 18.7 s; 63 core-seconds |
| the wave on the fake clock | 92,000 datagrams; all know after 1.2 s | 219,000; 1.6 s |
| the same, with 5% loss | 8.4 s | 17.4 s, and 95% after 0.8 s as before |

So a wave costs ten times what it did: 31 ms for each voter, off its loop. The 18.7 s is 2,000 voters queueing for seven cores. An idle fleet sends no
routes, and so checks nothing: 0.23 cores, against 0.27 unsigned. The tables further up are from before this change.

We had hoped to delete two things, and could not. `hints.key` keeps strangers from having a voter check signatures, or answer a small digest with the whole map.
And a leader must still overrule a route that its own group signed, before it was restored from backups.

## Cheaper elections
Checking 800,000 signatures made a wave of elections ten times dearer. We built two remedies, and ran them one after another on an idle 32-core AMD EPYC virtual machine
(`go test -bench Spread -benchtime 2x ./internal/serve/routes`, three runs). The figures are core-seconds; with 32 cores rumours are gathered less, so they are above those for seven.

| | one election | 400 at one instant | until all know all |
|---|---|---|---|
| check each on arrival | 0.39 to 0.41 | 99 to 110 | 3.9 to 4.4 s |
| check a datagram's routes in one batch, with ed25519consensus (737d8c6, since removed) | 0.38 to 0.41 | 67 to 75 | 2.6 to 3.2 s |
| **followers check a route only when it is used or contradicted** (db16aa5) | 0.20 to 0.21 | 61 to 68 | 2.6 to 3.0 s |

We chose the last. It also halves the common case of one election, where a batch has nothing to gather, and needs no library. `signature.go` has the rules that keep it safe. A forger can
make the fleet check everything again, and gains nothing else. Leaders check at once, because `CLUSTER SLOTS` would otherwise stop one for 20 ms.

We had hoped for a fifth of the cost, and got three fifths. In this benchmark every group's leader changes in each wave, so two voters of five check everything. We also believe that repair's answers, which
bring old routes during a wave, were being taken for contradictions. A route that a voter already has no longer is, but that has not been measured.

Rejected without building: checking a sample, since a forged route would then sometimes be used; and a hash chain for each slot, which needs signed anchors first and does not bind the term.

## Limits
- If UDP is blocked, maps stay as in `fleet.toml` and clients pay redirects. Five moved processes then cannot meet.
- A fleet of one group has nobody else to meet at: one process must be at an address that the others know.
- A voter's credentials can mislead the map about its own group, and crowd other groups' visitors out of a rendezvous. That costs time, never a wrong answer.
