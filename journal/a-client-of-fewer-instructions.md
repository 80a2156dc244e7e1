# A client of fewer instructions
<!-- topic: the Go client -->

**The client and the generator take 8% less CPU, and the aim of 40% is missed:** 7.2 to 7.6 µs a command in a scaled-down `carrier`, for 7.8 to 8.2. The tail did not change.

## The problem

At 850,000 commands a second the client's process took 9.9 µs a command, and had a write p99 of 14 to 20 ms against a server that only answers. The aim was 6 µs.
[Earlier work](client-misses.md) blamed misses of the cache. On these Intel cores of 2.1 GHz we found little sign of that: a pipelined call ran 9,600 instructions in the library, and took 2 µs with everything in the cache.

## How it was measured

Only four crowded cores were free, whose speed varied by a fifth from one minute to the next. So two builds ran at the same time on the same two cores, with their servers on the other two, and `perf`'s samples were divided by the commands.
The load was `--secure --floor --fleet 2 load --values json --async --sessions 60000 --rate 80000 --clients 8 --pacers 2`, which gives each pacer eight pipelines, as the carrier does.
The floor was [patched](patches/a-floor-with-rounds.diff) to answer 4 to 8 ms later, so that calls wait and share packets as they really do. A difference of less than 0.1 µs does not show.

Instructions are from `valgrind --tool=callgrind`, as the difference between two lengths of `BenchmarkPipeline`.

## Each change alone

| in the library | instructions a call |
|---|--:|
| before | 9,641 |
| a number in a reply is read eight digits at a time | −842 |
| a context has one key for its calls' priority, loss count and withdrawal, in place of three | −273 |
| an idle call keeps its task, so there are two visits to the stock in place of four | −402 |
| a pipeline reads replies straight into its scratch buffer, which saves a copy of each value | −208 |
| a command's words are added to a local slice | −240 |

Together they gave 7.52 and 7.65 µs, for 7.80 and 7.80.

| in the generator | ns a command in those functions, before | after |
|---|---|---|
| a template is filled in an array, with no checks of bounds | 425, 458 | 352, 370 |
| keys are drawn by the alias method, from a table that all groups share | 100, 98 | 36, 45 |
| a value is hashed where it lies, and copied only if it is not the expected one; a read's key is not allocated | about 720 | about 550 |

Together they gave 7.39 and 7.45 µs, for 7.77 and 7.71. The last row is partly by subtraction. The values are the same bytes, which a golden file pins.
A session's key is now compared by its hash, as its value already was, so a wrong one passes with a chance of one in 2^64.

## What is left

| part | µs, before | after |
|---|--:|--:|
| the library | 3.08 | 2.88 |
| the generator and its checks | 1.86 | 1.57 |
| the kernel's sending, which on loopback includes delivery, and receiving | 0.98 | 0.98 |
| the poller and the scheduler | 1.01 | 0.99 |
| TLS | 0.56 | 0.55 |
| allocation and collection | 0.47 | 0.36 |

These are means of three pairs. The kernel and TLS alone take 1.5 µs, and making and hashing the values 0.5, so about 2 µs is the least that this load could cost here.
The library's largest parts are look-ups and creates (0.7), parsing each reply once to frame it and again to decode it (0.3), ten atomic operations (0.2), and the clock (0.1). No source line has more than 1.1% of the process.

**The tail does not show at this size.** One whole group of the carrier, with its 1,125,000 sessions and 16 clients, had a p99 of 7.1 ms against the floor, and two groups of 500,000 had 4.4.
The collector ran every 12 s, and marked for 7 to 33 ms. Its pauses were about 0.1 ms, but two took 2.4 and 3.5 ms.
So we guess that the 14 to 20 ms come from threads that wait for a core, or from the floor itself. We could not test that on four cores.

## What gained nothing

| option | result |
|---|---|
| a build with a profile (PGO) | 7.76 µs for 7.87, one run each |
| a tick of 4 ms, in case each burst begins with cold caches | 7.72 for 7.87, one run each |
| [calls sorted by kind](patches/calls-sorted-by-kind.diff) in each tick, in case the code leaves the cache | 7.94 for 7.89 |
| pacers that keep their threads, and also their cores | 7.9 to 8.6 for 6.4 and 7.5, in turn. Their own code was no faster, and the scheduler took twice as long |
| [a call of 384 bytes](patches/a-call-of-six-lines.diff) in place of 464 | the library took 2.86 to 3.20 for 2.89 to 3.05 |
| [a gap between the objects of two lanes](patches/gaps-between-lanes.diff) | the generator took 1.35 to 1.44 for 1.37 to 1.50, in turn |
| [look-ups that wait for a guess in a slice](patches/waiting-look-ups-in-a-slice.diff), not a map | 0.04 µs, at the price of a linear search in an outage |
| [packets of up to 32 calls, with no hurry](patches/fuller-packets.diff) | 0.17 and 0.18 packets a command for 0.19, the same CPU, and creates 2 ms slower |
| no [spacing](client-on-one-thread.md) at all | at 106,000 a second, a median 0.6 ms lower, for a fifth more CPU at both ends |

**All of a client's callers write its count of calls.** In `BenchmarkPipeline -cpu 4`, beginning and landing a call had 8.9% of the samples, and 4.2% with that count taken out, which is unsafe.
[Giving it a line of its own, and fetching that early for writing,](patches/a-claimed-count-of-calls.diff) gave 7.4%, or 0.03 µs. That does not pay for more assembly.
It may gain more with sixteen pacers, or where cores do not share one cache, so time it there first. A count that changes only in steps would gain the rest, but `MaxCalls` would no longer be exact.
