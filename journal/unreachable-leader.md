# A leader that one client cannot reach
<!-- topic: the Go client -->

## The problem

In [a run with faults](runs/scale-faults.md), the links from some machines to one client stayed down after a partition. Leadership returned to those machines, and 36,512 of
that client's calls failed, while every voter was healthy. A user would like those calls to be served. A user also expects that no client can cause elections for everyone else.

## The options

Only the last two were built.

| option | what is wrong with it |
|---|---|
| The client complains to a follower, and the leader hands over | Any client with a password, or with a broken network card, could cause elections in every group. With two clients on two sides of a fault, leadership would pass to and fro |
| A leader hands over when its clients are fewer than its predecessor's | A client that has stopped looks the same as one that is cut off |
| A follower relays the client's commands | Order, shares, permissions and positions would all have to cross the extra hop. That is a second path for every write |
| Say what is wrong, and leave it to the operator | This was our first choice. The client's calls fail until someone acts |
| **A follower splices the client's raw TCP bytes to the leader** | chosen. TLS runs from end to end, so the leader serves an ordinary connection, and the protocol does not change |

## The trap

The client relies on a reset to take back a write that it has given up on. But a follower that freezes keeps the bytes, and may deliver them after the write's `ID` has been forgotten,
so that it is applied twice. A deadline in the follower is no cure, since it can freeze between looking at its clock and writing. So the *leader* reads a spliced connection for only ten seconds from
accepting it, which is the time that the client already leaves for its last attempt. The client says that the connection is spliced, inside TLS, and sends no call until the leader has agreed. So neither a follower
nor a leader of an older build can drop the rule. The test is `TestAFrozenRelayCannotDeliverAWriteAfterItsIDIsForgotten`.

After five seconds the client makes the next connection, and only then turns to it. The old one drains, so no call is repeated. In between it tries the direct path.

## When to splice

A leader that is frozen, dead or slow also serves nothing, and hundreds of clients that spliced to it would add to a failover's work. So three things must hold.

- The group has served this client nothing for 500 ms, by when a failover is over.
- A new direct connection has failed, or has had 150 ms. A leader with a slow disk, or without a majority, takes one at once. This uses the connection that the client makes anyway after a stall, so it costs no dial.
- The follower has heard from the leader within 400 ms, and so since the client's trouble began. An idle leader speaks every 300 ms. We first meant the follower to wait for the leader's *next* message,
  which needs no constant, but in an idle group that takes the client to about a second.

The search for a new leader runs beside all this, unchanged. In `TestNobodySplicesToALeaderThatIsFrozenOrDead`, 200 clients get no splice.

A follower has at most 256 splices. They are a resource of [the users' accounts](accounts.md), so when they run out, the user with the most loses one. Goroutines copy the bytes, off the voter's loop.

The tests cut a client off with nftables, or with connections that fall silent. Its longest call should be the 500 ms, the 150 ms and two handshakes; `go test ./client -v -run ServedExactlyOnce` logs it.
No call is repeated at a renewal, or on the return to the direct path.

## What remains

- A client that has raised `AttemptTimeout`, or whose timeout has doubled because of a slow disk, notices a silent connection that much later.
- A path that lets a handshake through and then drops packets looks like a slow leader, and is not spliced.
- A leader that is swamped by handshakes looks cut off, and a splice costs it one more. So a client tries to begin at most eight at once, at the pace of its other dials in an outage. We have not measured that case.
- Stock Redis clients do not splice. They can go through `muster proxy`.

A leader whose *name* does not lead to it is another matter. Its followers can see that for themselves, and it [does hand over](identity.md).
