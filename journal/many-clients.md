# Costs that grow with groups times clients
<!-- topic: speed -->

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

## Clients do not dial in a hurry

A client keeps [spare connections](spare-connections.md) to a group's followers, and dials that no call needs have a budget. The map is fetched on a group's own connection, one fetch at a time.
That was not enough for [a group that is short of CPU](slow-groups.md).

## An idle fleet

`go run ./tools/measure --secure --fleet 400 idle` measures it. The voters took [4.9, 5.1 and 5.1 cores](runs/one-machine-4e8ea2e.md#an-idle-fleet) in three runs, against an aim of 5.
Earlier attempts never became idle, because of the way that the tool loaded them ([the runs](runs/against-2d2e0b2.md#idle-fleets-and-a-change-of-users)).

## Looked at, and left

- **Keep-alives.** The kernel tested each idle connection every 15 s from both ends. It is now once a minute, from the client.
- **Redirects** correct one hash slot and fetch no map. **Positions** are asked about only after a move or a new era. **A login** is one SHA-256.
- **A create with aliases** takes two round trips, and 1.7 to 1.9 times a write's p99 even against servers that only answer. The write cannot go first or alongside, since a session must never carry an
  alias that is not reserved for it. A session that stayed hidden until a third step would not shorten the call. `Client.Reserve` takes the first step early, and remains the only cure.
- **A transaction cannot pass an alias on.** The reservation names one key and is in another group, so a look-up would have to try two keys. That is a change of the protocol. [A later design](passing-aliases.md) avoids it.

## At 4,000 groups, on paper

1. **Packets, first.** A client's calls spread over ten times the connections, so none share a packet, and each draws a bare acknowledgement. Only keeping subscribers with few clients helps.
2. **Connections.** 500 clients hold 10 million with the spares: 20,000 files and 12,000 goroutines in each. A client needs 800 s to open its spares, so a failover within that time takes handshakes again.
3. **Hash slots.** There are 16,384, so groups have four or five, and the busiest has a fifth more than the mean. The map is some 400 KB, and every client fetches all of it after each move.
4. **The sweeper** takes 13 minutes for a round of all groups, and lets 512,000 unused reservations gather first, which is more than are in use. It would have to relay through a grid of groups.
5. **Idle heartbeats** grow only with groups, to about 40 cores.
