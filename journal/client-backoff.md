# How the Go client backs off
<!-- topic: the Go client -->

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
