# The client protocol
<!-- topic: Redis's protocol and programs -->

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
is fuzzed for giving the same replies however its input is split. CRC-16, which finds a key's hash slot, is written by hand too: it is eight lines on the path of every request.

Replies that need no voter ride inside the request's burst, in a second buffer with offsets, rather than ending it.
So a client with a stale map, whose every other command is redirected, still batches.

## The Go client

This is its first version. It now has [its own connections](go-client.md), and the same rule.

go-redis may follow redirects but is told never to resend, so that our loop sees every failure. It has to: if one
attempt's reply was lost and the next gets `OOM`, the honest answer is "unknown", not "full".
`TestWriteIsUnknownOnlyIfItMayHaveBeenApplied` has the cases.
