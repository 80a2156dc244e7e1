# Finishing the Go client: backing off, hooks and a fleet for tests

## Backing off

An outside trial ran one client against 400 groups of which 399 were down. It made 6,300 dials a second for ever. Forty clients whose user had been removed kept
other users from connecting. Both came from pauses that were chosen for a failover, at most 200 ms, and never grew. A failover had to stay as quick as it was.

| option | why not |
|---|---|
| A longer limit on each group's pause | At 1 s, 399 groups still make 800 dials a second. At 15 s, one group that comes back is left unused for that long |
| One token bucket for the client | After a power cut, 400 groups that are back wait in line for tokens |
| A few places for dials, freed at once by a success | An address that drops packets holds its place for the whole timeout, ahead of groups that are back |
| **A pause that grows with the outage and with the number of groups that are down, and that any group's return cuts short** | chosen |

The others were argued and not built. What keeps a slow pace from costing time is that a live follower holds the question "who leads now?" on one connection, which takes no dial.

The first version slowed down only after a second, and made 7,300 dials a second over the first five. So ten useless voters in a row now count as a long outage too.
These are counts from one run each, on loopback, of a client that runs `Consume`:

| dials a second, 399 groups down | first 5 s | next 5 s | after 30 s |
|---|--:|--:|--:|
| before | 13,266 | 6,364 | 6,334 |
| after | 1,499 | 9 | 45 |

The price: if no voter of a group is alive, the client may take about a second to notice its return. If one group of 399 returns alone, that is some tens of seconds.

A refused password is remembered for each voter and each password, and not for the whole client. One host that has yet to hear of a user must not stop a failover elsewhere, and a new password must be tried at once.
The forty clients now make under 20 dials a second between them, and another user's `Dial` succeeds 50 times in 50, where it did 6 times.

`Dial` tried a second address after 200 ms, and then abandoned whichever lost. A voter gets its token back only at a login, so a crowd of slow starters looked like a flood. The loser now finishes.

## Hooks

go-redis wraps each command in middleware, pgx calls a tracer before and after, and etcd has gRPC's interceptors. Middleware could repeat or change a command, which would break "exactly once", so ours only watches.
It is one function around `perform`, through which every command goes. So `Lookup` shows as its two steps, and a hook for each method would have needed code in every one.
The logger is called from a queue, because most events happen under a group's mutex, where a full pipe would stop a failover.

## A fleet for tests

A fake would be a second implementation of fences, aliases and expiry, to be kept true. Voters inside the test's process would set its `GOMAXPROCS` and its garbage collector's limits, and cannot be killed or frozen.
Needing a `muster` program would make every user install one of the right version. So `clienttest` starts the test's own executable again as each voter, through the rig that our tests use.

## Fences and versions stay plain integers

Distinct types would stop `Update(ctx, key, stamp.Version, ...)` from compiling. But they would also stop `fences[key] = stamp.Fence` for a `map[string]int64`, and
passing an `int64` from a caller's own struct. Go has no implicit conversion and no generic methods, an alias prevents nothing, and a second set of methods would double the API.
The mistake is at least loud: the two are equal only until the first update after a create or handover, and then the write gets `ErrFenced` or `ErrConflict`.

## A transaction cannot pass an alias on

While a session carries an alias, the alias's group must have it reserved for that session. To pass it at one instant, a reservation would have to name both sessions, which changes
the log, the tokens, the sweeper and every client's look-up. Having `Commit` add the alias in a second write would break its promise of one instant, and hide that a rival can take the alias in between.
So it fails at once with `ErrAliasTaken`, and the page says to use two writes.
