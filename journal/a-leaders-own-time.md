# A leader's own time is spread too thin to cut much
<!-- topic: speed -->

**Chosen:** a busy loop's syncs go to a helper that holds its own thread, and a reply decodes its labels once. Neither moves a row by more than its noise, and **no target was met.**

## The problem
Leaders take 9 to 12 µs of the carrier's [31 to 39](eight-groups.md#where-the-machine-goes). The roofline is about 3: 0.45 for [the store](large-stores.md), and 0.25 to parse. We guess 1 for a kilobyte through TLS and a socket, and 1 for the entry and its five copies.
A profile with 3,000 samples a second had no function above 0.7 µs, which was `memmove`, from a dozen callers. The rest is cache misses, and the wake-ups of a full machine.

## A sync stole the loop's thread
A sync that was not made inline ran on a new goroutine. A busy loop yields before it waits, so Go ran the sync on the loop's own thread, and the loop waited until another thread had been woken to take it.
Every round of a loaded leader paid that, and every round of a shared witness's. The sync now goes to a crew of one (`loop/blocking.go`). A call that finds that helper busy still gets a goroutine, so none waits behind a hung disk. So does every call with fewer than four threads.

| single runs; write p50/p99 in ms | goroutine | helper |
|---|---|---|
| changes of thread between 680 samples of a leader's loop, on crowded cores | 311, 359 | 12 to 39 |
| twelve groups at 850,000 | 219/672, 108/291 | 80/253; and 432/881 in a machine's first run |
| eight at 750,000, with 0.7 to 3.1 cores stolen | 47/161, 23/70 | 21/228, 20/95 |
| its leaders, µs a command | 10.3, 10.8 | 10.7, 10.5 |
| `crowd` | 12.9/21.2 | 12.5/19.6 |

The medians lean its way and the tails do not, so the gain is not shown. It was kept since it takes a wake-up off each round's path, for no CPU that we could measure.

## Labels
A reply decoded its session's labels four times. With three aliases, `BenchmarkDescription` fell from 471, 536 and 632 ns to 332, 367 and 395, on crowded cores.

## What did not help
| option | result |
|---|---|
| [a budget of work in flight that grows with the leader's speed](past-capacity.md#one-groups-limit), up to twice | `peak` at 400,000 still failed 32,000 to 43,000 calls in 4 or 5 s, against 31,000 to 41,000 without |
| a collection every four seconds, in place of each second | `crowd` had 12.5/20.9 against 12.5/19.6, and no less CPU. The carrier's runs were spoiled by their host. A leader makes 25 MB of garbage a second, two fifths of it two copies of its entries, and on crowded cores each collection stops it for 0.5 to 3 ms |
| a profile-guided build, and Linux's scheduling | [nothing](eight-groups.md#what-gained-nothing) |

**We guessed wrongly that one user's budget stops `peak`.** It fails with 24 cores idle, no thread a third busy, and 510 MB a second going to the disk. It held [on tmpfs](porters.md).
We now guess that it falls behind in its first second, and that an overloaded leader's smaller budget keeps it there. That was not tested.

Compression was left on the loop, where it is 0.5 µs a command, or a quarter of a millisecond in a round. So was the encoding of replies after the receipt, which is as much.

## Where the rows stand
These are single windows of 3 or 4 s, with at most 640,000 sessions. *Before* is `ff42ae0e` in twelve groups, and both had the later client. A star means that the host stole over two cores.

| commands a second | before: write p50/p99; creates' p99 | eight groups | six groups |
|--:|---|---|---|
| 100,000 | 7.6/15.2; 24 | 8.6/16.0; 28 | |
| 200,000 | 10.2/19.2; 31 | 9.4/16.2; 28 | |
| 450,000 | 13.0/25.3; 44 | 15.6/31; 57* | |
| 750,000 | | 20/95; 155, and once 21/228 with 166 failures | 16.3/35; 60 |
| 850,000 | | 700/1,500, and 1% fail*; likewise in a first run | **17.9/48; 85** |

**No rate that we tried holds 15 ms, before or after.** A create takes two rounds, so it misses even at 100,000, with two thirds of the machine idle. Less CPU alone will therefore not meet the row: a round must also get shorter.
Six groups were again cheaper than eight. Neither has been shown to carry 850,000 with nine million sessions, and six have not been tried at that size.

`crowd` had 12.5/19.6 at 28 µs in the servers, and `half` of JSON from 200 clients 16/42 at 32. So the CPU that [porters](porters.md) cost has not been won back.
