# What keeps the proxy from 150,000 commands a second
<!-- topic: Redis's protocol and programs -->

The aims were 150,000 commands a second from 1,000 connections on four cores, and pipelined reads that are as quick in order as unordered. **Neither is met.**

## Many connections

That rate leaves 26 µs for a command. With `redis-benchmark -c 1000 -d 256` on two crowded cores, the proxy took 37 for a `GET` and 44 for a `SET`, before and after [the client's rebuilding](client-on-one-thread.md).

| part of a `GET` | share |
|---|--:|
| the kernel: one write to the program, and two reads, of which one finds nothing | 42% |
| the proxy's own rules: room, order, deadlines and copies | 22% |
| the Go client, with its wait | 14% |
| three goroutines' switches, and the collector | the rest |

No function outside the kernel has over 5%. A command that finds room now takes no maps, and a write no watch on its connection, which were 3 to 5% of the profile.
The kernel's part would remain in any design, so the rest must halve. That takes an event loop on the client's flights, in place of a goroutine for each command and two for each connection, and so new forms of all the proxy's waits.

## Reads in order

Two groups cannot order their reads without a round trip between them. The way out is to read all keys at once, and then ask for each whether it has changed. Those that have not were all true at one instant between the two passes.

Comparing values is not enough, since a flag may be cleared and set again, and a key that is absent has no version. It needs a stamp from the voters that changes with every write, deletion or expiry in a hash slot.
A pipeline of any length would then take two rounds, and one more for each key that changed, at twice the voters' work. That was not built.
