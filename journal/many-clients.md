# Costs that grow with groups times clients

## The problem

With 400 groups and 200 clients that each call every group there are 80,000 pairs, and 160,000 pairs of groups. Whatever one pair does once a second outweighs much of the real load.
[The standard load](standard-load.md) and an outside trial showed four such costs.

- Consumers of expiry events polled each group twice a second, and each event went to several of them.
- The sweeper checked every alias again and again, on a new connection each time.
- A client dialled whenever a group was 30 ms late, so an overload caused 25,000 handshakes a second, and stayed.
- In a resize, a client dialled for every fetch of the map.

## Consumers wait

| option | |
|---|---|
| a read that blocks | replies keep their order, so it would hold up the connection's other calls, or need a second one |
| push the events themselves | the leader's applied state is not a linearizable read, and it would need flow control of its own |
| **a notice between two replies, and then the old read and acknowledgement** | delivery stays exactly as safe as it was, since a notice is only a hint |

A leader wakes one waiting connection for each page, at random, and gathers new events for 250 ms (`internal/tuning/turns`). Against an older leader the client polls as before.
A frozen leader wakes nobody, so somebody must ask again. One is enough, so the reply gives a random time that grows with the number waiting: the group is asked about once a second
by one consumer, and three times by 200. The price: if nearly all leave and the leader then freezes, a client that makes no other call may take two minutes to notice.

**A wrong first version** made `EXPIRED.NOTIFY` a linearizable read. One request a second keeps a group from slowing its heartbeat sixfold, which costs more than the requests do.
A leader now answers it from what it has applied, and the write that keeps a consumer active does not count as work either.

## The sweeper counts

Only the last was built.

| option | |
|---|---|
| keep every connection | 160,000 of them, and every live alias is still checked for ever |
| the session's group releases the alias | any voter could then release any reservation, since all can forge a receipt |
| the session's group keeps a list of dropped aliases | it is lost in a failover and misses crashed writers, so the search would stay too |
| sweep when the reservations have grown | it never notices a mass expiry |
| **count** | every carried alias is reserved, so the difference of two counts is the number unused |

A leader asks at most 16 groups for that count, on connections that it keeps, and takes them as a sample. It sweeps when a quarter is unused, and in a larger fleet only when
each new connection would free 128. In the model of `TestWorkFollowsWhatThereIsToFree`, a leader of 400 with 67,500 aliases in use and 100 replaced each second makes under one connection a second for sweeps, and
checks at most 1.4 live aliases for each one freed. With none replaced it makes no check. **Live aliases are still checked:** up to three for each one freed, and 200 a second while tidying a quiet group. The price is up to 51,000 unused reservations in a group, a few megabytes.
A sweep of 400 groups has not been measured on real machines.

## A spare connection

`go test ./internal/operate/fleet -run none -bench Handshake -cpu 1` times both ends together. Three runs on an otherwise idle 32-core AMD EPYC virtual machine, in microseconds; the host was busy in the first:

| | full | resumed |
|---|---|---|
| X25519 with ML-KEM, the default | 1,299, 867, 852 | 1,161, 967, 750 |
| X25519 alone | 916, 658, 582 | 763, 666, 471 |

Resumption saves little, because TLS 1.3 still does the key exchange, and it would need a ticket key that a revoked host also knows. Plain X25519 saves a quarter to a third, and gives up the protection of
recorded sessions against a quantum computer. Neither removes a burst. So a client keeps one more connection to each group that it uses steadily, to the preferred follower, and the leader
lets that follower campaign first unless it is clearly slower. The connection carries the question who leads, and then the calls. It is renewed at 20 dials a second at most, from a
budget that the search for a leader shares while that leader is only late. The map is fetched on a group's own connection, one fetch at a time.

`go run ./tools/measure --secure gap stop term --clients 200 --rate 4000 --trials 2 --duration 28s --sessions 4000`, three times in turn, on that machine. Milliseconds with no write answered to any client:

| | before (4a2daf1) | with spares |
|---|---|---|
| a frozen leader | 186, 163, 165, 165, 163, 167 | 165, 176, 158, 159, 165, 172 |
| a leader that resigns | 36, 59, 34, 60, 45, 84 | 39, 32, 28, 21, 33, 20 |

So a frozen leader's gap did not change. It ends with the first client that is served, and so hides the queue of handshakes behind that one. The longest call, and the overload, have not been measured again.

## An idle fleet

`go run ./tools/measure --secure --fleet 400 idle` measures it. In the one run that ended, the voters took 5.4, then 4.7, then 3.9 cores, against an aim of 5.
Earlier attempts never became idle, because of the way that the tool loaded them ([the runs](runs/against-2d2e0b2.md#idle-fleets-and-a-change-of-users)).

## Looked at, and left

- **Keep-alives.** The kernel tested each idle connection every 15 s from both ends. It is now once a minute, from the client.
- **Redirects** correct one hash slot and fetch no map. **Positions** are asked about only after a move or a new era. **A login** is one SHA-256.
- **A create with aliases** takes two round trips, and 1.7 to 1.9 times a write's p99 even against servers that only answer. The write cannot go first or alongside, since a session must never carry an
  alias that is not reserved for it. A session that stayed hidden until a third step would not shorten the call. `Client.Reserve` takes the first step early, and remains the only cure.
- **A transaction cannot pass an alias on.** The reservation names one key and is in another group, so a look-up would have to try two keys. That is a change of the protocol. [A later design](passing-aliases.md) avoids it.

## At 4,000 groups, on paper

1. **Packets, first.** A client's calls spread over ten times the connections, so none share a packet, and each draws a bare acknowledgement. Only keeping subscribers with few clients helps.
2. **Connections.** 500 clients hold 4 million with the spares: 8,000 files and 12,000 goroutines in each. A client needs 200 s to open its spares, so a failover within that time takes handshakes again.
3. **Hash slots.** There are 16,384, so groups have four or five, and the busiest has a fifth more than the mean. The map is some 400 KB, and every client fetches all of it after each move.
4. **The sweeper** takes 13 minutes for a round of all groups, and lets 512,000 unused reservations gather first, which is more than are in use. It would have to relay through a grid of groups.
5. **Idle heartbeats** grow only with groups, to about 40 cores.
