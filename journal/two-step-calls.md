# Calls of two steps
<!-- topic: the Go client -->

Unless said otherwise, figures are from a 32-vCPU Xeon virtual machine that had other work too. The urgent client that is described here was [later removed](fleet-latency.md).

A create with aliases reserves them and then writes; a look-up resolves the alias and then reads. On several machines their p99 was 27 and 23 ms, where one
step has about 12. No tuning can put two such steps under 15 ms, so the options were ways to take only one.

| option | |
|---|---|
| begin a round at once for a first step | The leader does not even read its clients between rounds, and at the usual mix this would add, by estimate, half as many rounds again. Not built |
| resolve the alias from the leader's memory, with no round | Safe, since the second step checks. But it still waits to be read, and behind the connection's earlier replies. Not built |
| reserve and write at the same time | The session would be visible before the create could fail, so it needs [intents](aliases.md#the-options). Not built |
| **guess the key** from this client's earlier calls, and resolve meanwhile | No two sessions carry one alias, so finding it there settles the matter. A wrong guess costs one more read and no time |
| **`Client.Reserve`**, for an application that knows its aliases before it has the value | The first step still happens, but nobody waits for it |

On loopback, with TLS, in one run of `go run ./tools/measure --secure --fleet 4 aliases --sessions 2000`:

| | p50, ms | p99 |
|---|--:|--:|
| create with three aliases | 7.6 | 11.0 |
| the same, reserved ahead | 3.1 | 5.5 |
| a client's first look-up of an alias | 7.2 | 9.9 |
| a later one | 3.0 | 5.6 |

A client keeps at most 65,536 guesses, so one that looks up millions of aliases evenly gains little from them.

## A second attempt

Two of the options that had been passed over were then built (162e87d), in forms that avoid their faults.

- **The leader guesses.** On reading `ALIAS.GET` it at once sends what its memory says, ahead of the replies that the connection still awaits. The client sends the second step on that guess.
- **An urgent client.** Its input wakes the leader, and begins a round after a quarter of the usual wait. It is an option, since each such round costs as much as a full one.

These runs had 42 groups on 21 two-core machines, at the standard load from two other clients. Each took 10 s, in turn, with `scale aliases` and 100 sessions a second. Times are p99 in milliseconds:

| | before | the leader guesses | and the client is urgent |
|---|---|---|---|
| a first look-up | 19.9, 17.5, 23.9 | 15.0, 14.4, 13.4 | 13.5, 9.7, 12.2 |
| a create with three aliases | 21.6, 22.8, 26.5 | 23.3, 22.5, 18.4 | 17.6, 14.2, 15.7 |
| six times as many sessions: a first look-up | 20.0, 19.6 | 17.2, 15.0 | 17.4, 16.8 |
| the same: a create | 22.2, 21.7 | 27.9, 21.0 | 25.9, 23.5 |
| 100 again, once the load's clients set the pace (f77e46e): a first look-up | 17.3, 17.8, 17.4 | 11.3, 12.0, 11.8 | 8.3, 8.7, 8.7 |
| the same: a create | 18.0, 19.5, 18.2 | 18.2, 19.4, 19.2 | 13.8, 13.7, 15.0 |

At the higher rate, urgent calls were about a tenth of all calls. They added a fifth to the disks' writes, raised the other calls' p99 from about 13 to 16, and gained nothing at the p99 themselves.
**So the look-up meets 15 ms. The create meets it only through an urgent client with few calls, or with its aliases reserved ahead.**

A client that sets the pace would have lost the gain, since each step waits for its next batch. So it sends the first step early and alone, and that begins no round (3520817). On loopback, on four cores, with
`go run ./tools/measure --secure --fleet 2 aliases --busy --sessions 2000`, a first look-up went from a p99 of 11.6, 11.3 and 10.0 to 7.0 and 7.5. A repeated one takes 6.5. That was not measured between machines.

Still not built: writing the session as an intent while its aliases are being reserved. Whoever finds an unfinished intent could complete it, so it would be safe. But every read, listing, expiry, move and backup would have
to know of intents, each create would need one more write, and it would still wait for the slowest of four groups.

`muster bench --reserve-ahead 50ms` measures the remaining cure under the standard load. Half of the creates call `Client.Reserve` when they fall due, and write 50 ms later. They are timed from
that later moment, on a line of their own, so a reservation that overruns counts against them. The other half stay as they are.

    go run ./tools/measure --secure --fleet 10 load --clients 200 --warmup 10s --duration 10s --reserve-ahead 50ms

Two commits ran four times each, in turn, on an otherwise idle 32-vCPU AMD EPYC. They differ mainly in their [spare connections](spare-connections.md). Times are p99 in milliseconds.

| | 8b97efd | 46ac85e | over a plain write's |
|---|---|---|---|
| a plain write | 9.0, 7.6, 7.6, 8.6 | 8.9, 10.3, 8.8, 8.0 | |
| a create with three aliases | 15.2, 13.0, 13.4, 14.5 | 23.6, 21.5, 15.2, 13.7 | 1.7 to 2.7 |
| the same, reserved ahead | 8.4, 6.9, 7.0, 7.8 | 8.3, 8.2, 7.7, 7.0 | 0.8 to 0.9 |

**So a create misses the aim of 1.5 times a plain write's p99, unless its aliases are reserved ahead.** It then costs what any write does. It only seems quicker, probably because a plain write's time includes
up to a millisecond of waiting for the generator's next tick.
