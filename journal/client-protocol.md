# The client protocol

## The problem

A network function is written in C, Go, Python or Java, and its team will not adopt a store that needs our client in
each. Whatever protocol we speak must also cost next to nothing for each request: the skeleton showed that wake-ups
and packets alone use most of the budget.

## Which protocol

| | for | against |
|---|---|---|
| gRPC, as etcd | typed; generated clients | no routing over groups; in Go, a goroutine and several allocations for each call |
| our own | exactly what we need | a client to write in every language |
| **Redis Cluster** | clients, routing, pipelining and tools exist everywhere | those clients have habits, below |

This was settled by argument; only the last was built.

## What stock clients do, and what follows

- **They resend a write whose reply was lost**: go-redis 3 times, redis-py 10, ioredis 16. Hence an `ID` on every
  `SESSION` write, remembered in the replicated state ([sessions.md](sessions.md)).
- **They resend on `MOVED`, `TRYAGAIN` and `CLUSTERDOWN`.** So those, and `OOM`, are decided before anything is proposed.
  After that the only error is `UNKNOWN`, which no client knows and so none retries. `burst.refuse` makes it the
  default, so that a kind of refusal added later errs on the safe side.
- **They give up on the whole cluster if one hash slot has no master**, so the map always shows a group's last known leader.
- **They send `MULTI`, the commands and `EXEC` without waiting.** Refusing only `MULTI` would run the commands one by
  one while the client reports a failure. All of them were refused, until there were [transactions](transactions.md).
- **rueidis wants `CLIENT TRACKING`.** Acknowledging it would let the client serve stale reads, so it gets an error that
  names the option to set.
- **rueidis waits longer before it rereads the map the more nodes the map has**: in v1.0.80's source, up to 1 s below
  100 nodes and 30 s from 1,000. Our first map listed all 2,000 voters. It now lists only leaders above 20 groups,
  which makes that 11 s at 400. That wait cannot be set, and is why [`client/`](../client) was first built on go-redis.
- **Commands for a whole group**, such as listing, would have to be sent to a node by address, and chased by hand after
  a failover. They take a key that only routes them, an *anchor*, and every client then does the chasing.

## No goroutine, and no library

`tidwall/redcon` is the usual Go library for this side of the protocol. It runs a goroutine for each connection, whose
handler blocks for its answer, so each command would cross to the voter's goroutine and back. Here a connection is a
state machine on the voter's own loop, and all that arrives in one read is one request. The parser is 130 lines, and
is fuzzed for giving the same replies however its input is split.

Replies that need no voter ride inside the request's burst, in a second buffer with offsets, rather than ending it.
So a client with a stale map, whose every other command is redirected, still batches.

## A client that never reads

Stopping its input is not enough. A 20-byte `GET` can have a 1 MiB answer, and the voter answers a whole request at
once, so 8,192 commands already let in could become 8 GiB. The options were:

- *Let few commands in.* That makes every pipeline slow for the sake of a rare one.
- *Drop the connection*, as Redis does at its output limit. Every write in flight then becomes "unknown".
- *Refuse the reads that do not fit* with `TRYAGAIN`. That is always true of a read, and writes keep their replies,
  which are small. Chosen, with dropping as the last resort for all connections together.

The threshold for stopping input is as high as 16 MiB because go-redis and redis-py write a whole pipeline before they
read any of it, and would deadlock against a low one.

An oversized value is read past, not buffered, and gets `ERR` on a connection that still works. Closing would look
like a lost reply, and the client would send the value again.

## The Go client

This is its first version. It now has [its own connections](go-client.md), and the same rule.

go-redis may follow redirects but is told never to resend, so that our loop sees every failure. It has to: if one
attempt's reply was lost and the next gets `OOM`, the honest answer is "unknown", not "full".
`TestWriteIsUnknownOnlyIfItMayHaveBeenApplied` has the cases.

## Checking against a real Redis
We first checked the plain commands against our reading of Redis's manual, and an outside trial found many differences
([bugs](bugs.md)). `test.TestCommandsWorkAsInRedis` now sends the same fixed and random commands to Muster and to Debian's
`redis-server`, in both versions of the protocol. It uses a client of its own, because libraries hide the types of replies.
The differences that we keep are in that test too, so the list in [commands.md](../docs/reference/commands.md#differences-from-redis) cannot quietly go stale.

One difference was Redis's: its `DBSIZE` counts a key that has expired until something looks for it.

`EXPIRE`'s conditions could have been flags on the existing op. But an older voter ignores a flag that it does not know and
would silently hold another state, whereas it stops at an unknown kind of op. So each new behaviour is a new kind.
