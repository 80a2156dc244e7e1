# What keeps the proxy from 150,000 commands a second
<!-- topic: Redis's protocol and programs -->

The aims were 150,000 commands a second from 1,000 connections on four cores, and pipelined reads that are as quick in order as unordered. **Neither is met,** though both are much nearer.

## Many connections

That rate leaves 26 µs for a command. With `redis-benchmark -c 1000 -d 256` on two crowded cores, the proxy had taken 37 for a `GET` and 44 for a `SET`, before and after [the client's rebuilding](client-on-one-thread.md).

| part of a `GET` | share |
|---|--:|
| the kernel: one write to the program, and two reads, of which one finds nothing | 42% |
| the proxy's own rules: room, order, deadlines and copies | 22% |
| the Go client, with its wait | 14% |
| three goroutines' switches, and the collector | the rest |

No function outside the kernel has over 5%. A command that finds room now takes no maps, and a write no watch on its connection, which were 3 to 5% of the profile.
The kernel's part would remain in any design, so the rest must halve. 
| option | |
|---|---|
| an event loop for everything | It needs new forms of all the proxy's waits, and sockets with deadlines of their own. It might save 2 µs more than the last option. Not built |
| the reader makes the call itself, and waits | It would not see a hang-up meanwhile, and others' commands must wait for such a program's writes. Not built |
| **a short way for a command that is alone** (`lone.go`) | The reader begins a flight, and a few goroutines write the replies. If anything else happens, it becomes an ordinary job whose call is under way. So every rule stays where it was |

A program that has not waited for a reply goes the ordinary way for 64 commands, so that its writes are linked. The client also [sends a lone call from its own goroutine](client-misses.md).

These ran in turn on an idle 32-core machine: `BenchmarkThroughput/unpipelined` and `BenchmarkLatency/one-caller` in `test/programs`. Each build had its own voters. The old one's connections were unordered, which is no slower.

| | 9191b155 | with the short way |
|---|---|---|
| commands a second, from 1,000 connections on four cores | 95,000; 101,000 | 121,000; 133,000; 137,000 |
| the proxy's µs for each | 39; 37 | 27; 24; 24 |
| median, ms | 10.0; 9.4 | 7.8; 7.2; 7.0 |
| ms added to a lone command | 0.29 | 0.22 |

At 24 µs four cores could carry 165,000, but 1,000 callers make 150,000 only if each is answered in 6.7 ms. The kernel now takes 58%, most of it for the one write.

`BenchmarkLatency/20000-a-second` now shows only a queue, with or without the short way. Its 64 connections each keep their order, and so cannot make more than one read for each round trip of 3 ms.

## Values kept ready

A reservation names its session, so a value cannot be taken before its key is known. `POOL.READY` therefore chooses the key too, and is the Go client's `KeepReady` with 16 values.
It begins only after a take has succeeded. Beyond 16 for each round trip it is an ordinary take. On four crowded cores a lone establishment took 2.4 ms with it, and 3.1 without.

## Reads in order

Two groups cannot order their reads without a round trip between them. The way out is to read all keys at once, and then ask for each whether it has changed. Those that have not were all true at one instant between the two passes.

Comparing values is not enough, since a flag may be cleared and set again. But a `GET` and a `SESSION.GET` are one operation, and the second gives the version, which changes with the value and never comes back.
So `gets.go` reads a run of `GET`s twice by that. Those before the first that has changed, or is absent and so has no version, take effect as the second pass begins. That one takes effect when the pass reads it, and the rest try again.
Each key is read four times at most, and then waits for its turn as before. So a run takes two rounds, and one more for each such key.

In `measure features` this was the worst gap. These are single runs on four crowded cores, with three groups.

| keys a second, in pipelines of 100 `GET`s | before | after | go-redis, which keeps no order across groups |
|---|--:|--:|--:|
| values of 700 bytes | 4,500 | 19,500 | 55,000 to 79,000 |
| values of 90,000 bytes | 850 | 2,100 | 4,500 |

It costs the voters two reads for each, but they took 51 µs for 402, since they make far fewer rounds. Our first form also took runs in one hash slot, which already go in one round: a test of memory caught that.

Other reads, and runs of absent keys, still go one at a time. They need a stamp from the voters that changes with every write, deletion or expiry in a hash slot, which was not built.
