# Routing: telling 2,000 voters who leads 400 groups
<!-- topic: a voter -->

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

Routes were later [signed](signed-routes.md), which made elections dearer than these figures.

## Limits
- If UDP is blocked, maps stay as in `fleet.toml` and clients pay redirects. Five moved processes then cannot meet.
- A fleet of one group has nobody else to meet at: one process must be at an address that the others know.
- A voter's credentials can mislead the map about its own group, and crowd other groups' visitors out of a rendezvous. That costs time, never a wrong answer.
