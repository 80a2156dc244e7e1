# The proxy keeps order only within a hash slot, and takes a resent command for a new one

Both differ from what a program may expect, and [the manual](../docs/start/proxy.md#where-it-differs-from-one-redis) has both. Each was reproduced, and neither was changed.

## Order across hash slots

An independent tester (a model) pipelined four writes of data and then one of a flag. In about 40% of looks, a reader saw the flag without the data. One Redis would never show that.

Groups commit apart, and the Go client may repeat a call after a later one. So order needs each write to wait for the reply to the last. The proxy does just that for keys with one hash tag, which gives its cost with no patch.
One connection wrote to two groups, on three cores of a crowded machine. These are writes a second, in three alternating runs of 2 s:

| pipeline | side by side | in order |
|--:|--:|--:|
| 5 | 969, 814, 1,493 | 305, 382, 473 |
| 100 | 9,779, 10,294, 10,476 | 446, 611, 476 |

So a connection would be held to one write a round, which here is a twentieth of the rate. A program that has a single connection, and does not wait for replies, would fall ever further behind. One group's outage would also stop its writes to all the others.

No promise covers this order, and a program can have it by a hash tag or by awaiting a reply. So it stays as it is.

## A command that a program sends again

A script did as Kamailio does by default: it waited 1 s for an `INCR`, connected again, and resent it. Through the proxy, with the group down for 1.5 s, the counter ended at 2. On one Redis that was paused for 1.5 s, it ended at 2 as well. Kamailio and FreeRADIUS themselves were not run with their defaults.

| option | why not |
|---|---|
| take the same words on a new connection for a repeat | Two honest increments look the same, and one would be lost |
| drop a program's unsent writes when it hangs up | One that is in flight is still doubled. And a program that writes and closes without reading would lose writes that Redis applies |
| a `--timeout` below 1 s | Failovers would fail writes, and one in flight closes the connection, after which it is resent too |

Only the program can say that a command is a repeat, by an `ID` of its own. Otherwise its timeout must be above the proxy's.
