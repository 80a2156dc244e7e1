# The proxy as the client for every language
<!-- topic: sessions and commands -->

## The problem

Only Go had a client. In a trial, a C program had to write its own routing, redirects, dated IDs, retries, alias reservations and two-step look-up,
and still lacked the five steps that reclaim a freed alias, anchors, cursors and consumers. libvalkey's cluster call would not even send Muster's commands.

## The options

Only the last of each list was built. The others fell to these arguments, and nothing was timed.

**Where the steps are taken.** A library for each language would repeat some 10,000 lines whose mistakes lose writes. Voters could take the steps, but a leader would then wait for other
groups on a client's behalf, and a library would still have to follow failovers. The proxy already holds a Go client, so it calls that.

**How a write reaches the Go client.** Turning every option into a typed one would repeat the voter's parser and its errors. The proxy knows only how many words each option has.
It lifts out aliases, lookups and the ID, and passes the rest on. What it cannot take apart goes to the voter unchanged, which says what is wrong.

**Consumers.** One cursor for all groups would repeat the Go client's handling of anchors and notices. A consumer for each connection breaks with a library's pool, which may send the read
and the acknowledgement on different connections. So the proxy runs one Go consumer for each name, whose handler waits while a program has the page.
The Go client's consumer of expiries subscribes by itself, which here would undo an `UNSUBSCRIBE` that came through another proxy. The raw one never does.

**Writes to every group.** As an ordinary request with all 16,384 hash slots, one would take the proxy's whole budget of work. They run alone in their connection, as listings do.

## What it costs

- A write with `RESERVE` waits for the reply to the write before it, since it takes several steps and cannot be linked.
- A look-up does not know its session's hash slot until it has read it. So while any hung-up program has a write in progress, it reads twice, and waits in between for that hash slot.
- An own `ID` cannot go with `RESERVE` for another hash slot, except in a put, as in Go: a repeat would have other tokens.
- Aliases get no database's prefix. Those with tokens never had one, and a pool's alias has it already.
