# Sweeping unused aliases
<!-- topic: sessions and commands -->

An [alias](aliases.md) is reserved in one group for a session in another. When the session ends, or its writer crashes, the reservation is an *orphan*, and someone must free it.

## The sweeper polls

The session's group could tell the alias's group when a session lets go. That needs a replicated outbox, its
acknowledgements, and still a check for writers that crashed. Since only memory waits on the sweeper, each leader simply
walks its reservations as an ordinary client, at 500 commands a second. It keeps no connections, since 400 leaders
would hold 160,000, and it does nothing at all in a group without reservations. The cost: a group with 90,000 aliases
takes three minutes to find an orphan, or over ten among 400 groups, and pays for those reads all the time.

## The sweeper's pace

At 500 commands a second, and three for each unused reservation, a group freed 166 a second. Faster churn ended in `OOM` with no session.
A higher fixed pace would only move the limit, and make every quiet group pay. An outbox in the session's group would still need the
polling, for writers that crash. So the pace now follows the churn: each new reservation earns four checks without waiting, and each unused
one found earns eight. Revoking and releasing are never slowed. The two seconds of grace were a sleep in every batch, and so a limit too.
They are now read from the tokens, which only rise.

On a busy 32-vCPU Xeon, with sessions made and deleted for 45 s and sampled every 15:

| sessions a second | unused reservations |
|--:|---|
| 400 | 1,240, 1,640, 1,640 |
| 10,000 | 48,000, 24,576, 41,000 |

A client that did nothing but reserve, as fast as it could, got 2.9 million reservations in 40 s out of a store of 64 MiB. It did fill the
store at times, and ten seconds after it stopped the store was empty.

In a fleet of 20 groups, one group held 45,000 aliases in use whose sessions were in all twenty, while 1,000 more a second came and went. Over 90 s it had
between 51,300 and 60,000 reservations, and no writer was refused. Larger fleets have not been measured.

## Short strides

Four groups at 21,250 commands a second each had a write p99 of 11 to 15 ms in some windows of 2 s, and 18 to 30 in others, whatever was tuned. The collector and the witness were suspected first.
But ten groups at a tenth of that rate had one such window, ten times later. So it went by the number of writes. `perf` samples, counted in quarters of a second, showed the sweeper.
Once a quarter of the reservations were unused it sent eight pipelines of 1,024 at once, and each voter spent about 12 ms in long turns.

It now asks each group about 128 at a time. That doubles for each further twelfth that it finds unused, up to the old 8,192 at three quarters, so it still keeps up with any churn.
The price is that under very fast churn more reservations are unused at one time. [aligned-rounds.md](aligned-rounds.md) has the timings.

## Hints by the page

In the carrier's load a sweep begins after four minutes, so no row had ever timed one. Eight groups of 10,000 sessions are swept all the time.
These ran at 500,000 commands a second, on a virtual machine with 32 AMD EPYC cores that ran nothing else. The load leaves 22,000 aliases unused in a second.

    tools/measure/targets.sh carrier --sessions 10000 --rate 500000 --warmup 7s --duration 10s

| in turn | the servers' cores | write p99, ms | on an earlier machine, whose host stole up to 0.7 cores |
|---|---|---|---|
| no sweeper | 12.5, 13.1, 13.2 | 18, 20, 20 | 14.2, 13.4 |
| before | 15.4, 15.4, 15.5 | 21, 21, 21 | 15.9, 15.6 |
| the first change below | | | 15.5, 15.0 |
| **all three** | 14.5, 14.3, 14.4 | 20, 20, 20 | |

**It now takes 2.9 µs of each command, for 5.0. The aim was next to nothing, and that is missed.** About 0.4 of the gain is from [quicker decoding](what-is-left-to-trim.md), which the row "before" lacks. The last two changes were not timed apart, and no large store was swept.

It had taken 85 to 110 µs for each alias that it freed. It listed four reservations for that one, each with a signed token, asked about all four, and then revoked and released it.

| change | why |
|---|---|
| It lists from its own voter's memory, and asks about 1,024 in one `ALIAS.CHECK`, which takes no round | Three commands are left of six and four items. **We had expected that to be two thirds of the cost, and it was a quarter** |
| It writes its commands itself, and leaves replies as they have come | A profile of the first step had three quarters of the cost in the leaders, and two fifths of that in go-redis and its garbage. The guard that go-redis needed went too |
| It has two pipelines of 128 under way, in place of eight of 32 | As many writes wait, in a quarter of the packets |

**The protocol is unchanged.** Both hints read only what one voter has applied. A wrong one delays a release, or causes a revocation that fails. A group that does not know `ALIAS.CHECK` is simply asked to revoke them all.

| not built | why |
|---|---|
| signing the token in the sweeper, to save `ALIAS.GET` | It would issue tokens for reservations that have no receipt yet |
| a list of the aliases that sessions have dropped | The hints are under a tenth of the cost, and a crashed writer or a new leader would still need them |
| one op that revokes a page, and one that releases it | We estimate that it would leave a third of the cost, most of it the five copies' own work. It needs a feature level and a second path for groups below it, and its keys span hash slots, which no write's may |
| answering as a read when the hash slot's revoked token is high enough already | We estimate that it would spare nine revocations in ten their entry, but followers are only a fifth of the cost, and it needs a new rule |
