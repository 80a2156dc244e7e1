# A client whose calls stay on one thread
<!-- topic: the Go client -->

## The problem

In `carrier` the Go client and the generator took 17 to 41 µs a command, and may have about 8. A profile of [the pipelines](client-pipelines.md) showed four causes.

- A look-up took two goroutines, and a create with three aliases four. Those are a quarter of the standard load's commands. Growing their stacks alone was 6% of the profile.
- Each call had a `context.AfterFunc` of its own.
- Every tick sent a packet on every connection, and every step of a look-up or create another.
- One goroutine made a call, and another read its reply, so both moved between cores.

## The design

| part | what it does | file |
|---|---|---|
| flights with sequels | Whoever reads a reply begins the call's next step. Ordinary look-ups and reservations use the same code, and wait once. Anything unusual still goes to a goroutine and the one loop that repeats calls. | `flight.go`, `lookup.go`, `reserve.go` |
| one watch for a context | Calls in a row that end together share one `AfterFunc`. | `watch.go` |
| attendants | The pipeline that makes most of a connection's calls reads its replies, into one buffer that stays in the cache. If it does not come within 2 ms, the poller does. | `coalesce/attend.go` |
| spacing | A busy connection sends once in a third of what an answer takes beyond 2 ms. | `spacing.go` |
| guesses with no pointers | The table of aliases was 200,000 objects for each client, which every collection marked. | `guess.go` |
| checking the map ahead | Once a second, creates with aliases took a third round trip. That question now goes beside the reservations. | `layout.go` |

## What was not chosen

- **A pipeline that owns connections.** Several pipelines of one client would each need a connection to every group, which multiplies packets. And its connections would stall whenever it stopped polling.
- **Sends aligned with the leader's rounds.** That needs the leader to publish its phase, and makes all input arrive just before a round, when the leader can least parse it.
- **A ring of calls.** A call must be removable from the middle when its context ends. The lists are threaded through the calls, and allocate nothing.
- **Replies that point into the socket's buffer.** The loop over outcomes may itself make a call on that connection. A copy within the cache takes about 20 ns.

## The generator

It sends, checks and times what it did. A value that has the hash of the last one made or checked for its key is not made again to be compared, so a damaged one passes with a chance of one in 2^64.
Keys are drawn 32 at a time through a table, so that their misses of the cache overlap. In a new fleet it looks for no earlier sessions, and loading keeps to one connection for 128 creates, whose reservations then share packets.
