# Overload: the queue was in the sockets
<!-- topic: overload and abuse -->

The aim: at five times the peak, keep 90% of the peak's goodput, refuse the rest promptly, and hold again within 10 s.

This is how shedding began. It is now only for connections that ask for it, and a connection's room is counted by weight:
see [fairness](fairness.md). And it is now [decided for the whole voter](storms.md).

The voter already shed load by its backlog. The first run of `measure overload` showed that this does
almost nothing when the voter's own loop is the bottleneck. The loop reads 256 KiB from a connection in a turn and stops
at 8,192 commands in flight, so its backlog stays modest, and the real queue forms in the kernel and in the client.

| offered 5 times the rate, 8 s or less | refused, of the failures | refusals took (p50) | afterwards |
|---|--:|--:|---|
| backlog only (035c06b; 1,000,000 a second, busy machine) | 4%; the rest timed out | 5.1 s | nothing answered in time for the next 5 s |
| shedding by connection (4badaf7; 805,000 a second, quiet machine) | all | 29 ms | held again after 1 s |

In the second, goodput was 302,000 a second, against a peak of 161,000 that holds. The two machines differ, but the
first row's failure is not a matter of speed: `muster bench` showed answers arriving at the full rate, all too late.

## Options
1. **Read every socket dry and let the backlog decide.** Simple, but any pipeline longer than the backlog is then refused at
   once, and `redis-cli --pipe` repeats nothing. Not built.
2. **Refuse on other threads.** Replies must keep each connection's order, so it needs a hand-off for every burst, at all
   loads. Not built: it would tax the case that decides the fleet's cost.
3. **Notice a standing queue** (chosen; `frontend/shed.go`). As in CoDel, a queue is bad only if it never empties. A connection
   whose every read has been full for 250 ms is flooded. Then it is read dry in each turn, keeps 2,048 commands in flight (now 6,144: see below),
   and gets `TRYAGAIN` for the other session commands; creates get half that room. Plain commands are only ever slowed.

A bulk loader and an overloaded open-loop client look the same from the socket. The split by command is a judgement:
session commands have IDs and clients that repeat them.

## What cost time
The first version refused through the ordinary error path. In a profile of a flooded leader, that path was 9% of the
samples and `memmove` 20%. The refusal is now a short constant, and the loop moves a connection's unparsed tail in front of
the next read instead of copying the read behind it. The generator's 16,384 requests in flight on a connection also
capped the flood at about a million a second, since refusals wait their turn behind admitted commands.

## A flood that fed itself
At first a flooded connection refused every create. In two of three 180 s runs at 200,000 to 240,000 a second (4463eb1), a
flood began and went on for much of the run: the generator repeated each refused create every 5 ms, 56 and 79 million retries in all,
and those alone kept the sockets full. Both sides were wrong. Creates now get half a flooded connection's room, so their
retries drain, and the generator doubles its pause up to about 320 ms, as a real client would.

## A flood that outlasted its cause
A `replace` on a crowded machine left a gap of 123 ms, and yet 5,085 operations failed. On three cores at 110,000 a second it happened in one run of three, and
the sessions read back afterwards showed that creates had been refused for seconds. The backlog from the gap had begun a flood. A connection with 2,048 commands in flight
gets 2,048 done for each round trip, so at 19 ms it could no longer carry a load that it had carried before, and the retries kept it there.

A flooded connection now keeps 6,144. Old and new ran side by side on three cores each, swapping cores, with data on tmpfs:

    taskset -c 0-2 go run ./tools/measure load --steps 110000:5s,400000:1s,110000:24s --timeline

| in flight | failed in the 24 s after the burst | seconds with a p99 over 100 ms |
|--:|---|---|
| 2,048 | 3,446; 33,852; 179,220; 9,883; 7,792; 8,593 | 8, 17, 25, 11, 9, 10 |
| **6,144** | 274; 0; 763; 358; 0; 0 | 8, 4, 9, 9, 6, 5 |

The price is that a refusal waits behind three times as many admitted commands.

## Left open
Refusals are prompt only after the first 250 ms. A flood spread so thinly that no connection fills a read is left to the
backlog, as before.
Clients that retry can still prolong a flood: four groups offered 450,000 a second for 180 s made 156 million retries and
answered 388,000. That was before the longer queue and [the reply segments](replies.md), and which of them it lacked was not found out.
