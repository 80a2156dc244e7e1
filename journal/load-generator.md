# The load generator
<!-- topic: speed -->

`muster bench` has to offer 850,000 operations a second beside the voters it measures, follow 400 groups through
failovers, and check every answer, all without becoming the thing that is measured. Code: `internal/lab/bench`.
Figures marked *busy* are from a 32-vCPU Xeon virtual machine that was running much else, so only their CPU times and
counts mean anything. The rest are from the quiet machine of [the benchmarks](runs/first-benchmarks.md).

## Our own connections, not a stock client
This driver has since been removed, and the generator calls [the Go client](go-client.md), so that its figures are a user's.

| the same generator, 100,000 reads and updates a second, two runs (*busy*) | generator's cores |
|---|--:|
| rueidis 1.0.80, one `DoMulti` for each tick, which is its cheapest way (`measure stock` at 724145f) | 1.36, 1.82 |
| own pipelined connections | 0.54, 0.50 |

Ours is mostly a fixed cost, the 1 ms tick: 0.3 cores at 2,125 a second and 0.6 at 200,000. The other reason is the gap
after a frozen leader, which a stock client would measure as its own timeout. Ours suspects a leader after 50 ms without
a decided request and then asks all five voters for a read every 10 ms. It moves only to a voter that *serves* the read:
a follower's `MOVED` may still name the frozen one. So a reported gap includes up to about 10 ms of searching and
reconnecting. Stock clients are covered where they matter, in `test/` and the drills.

## Checking in constant time
Porcupine, which the drills use, needs the whole history, and its search grows with the operations in flight on a key.
Here the hottest key gets 5.6% of the load, which is a hundred in flight, and three minutes are 100 million operations.
But the store hands out versions, and those *are* the order that Porcupine would search for. So the oracle keeps, for each
key, the newest state that any finished operation has shown, and copies it into each new operation as a floor.

- A value is its write's stamp followed by noise made from stamp, key and length. It is checked by making it again, so
  no copy is kept, and it does not compress.
- Writes are remembered only while a read in flight could still return them: a ring as long as the operations in flight.
  The exception is a write given up in doubt, which may land at any time and is kept for good.
- The price is completeness. "No such session" has no version, so an absence passes whenever a delete or expiry could
  explain it, even if a full search would find that no order works. Nor is it checked that a session ever expires.

`oracle_test.go` has 33 wrong answers that must each be caught. `bench_test.go` runs the real state machine behind a
network that reorders, loses and delivers late, and demands no alarm. That test once failed with 29,552 "lost sessions"
after a change to `internal/store/session`. The store was right: its reads had gained an owner filter, and the test's stand-in
had been sending an owner with every read.

## Hot keys
Letting one operation at a time touch a key makes checking trivial, and caps the whole load at about 3,500 a second
(one key with 5.6% of it, 5 ms a turn). So reads and updates never wait for each other. That raises another way to
cheat: an update sent while a handover is in flight fails `FENCED`, and a failed write stores nothing.

| handovers, deletes and expiries fall on | writes whose condition failed, at 100,000 a second (*busy*) |
|---|--:|
| popular keys, like everything else | 3.6% |
| all sessions alike (chosen) | 0.7% |

I had expected the first to be most of the writes. It is not, because a hot key then spends nearly all its time waiting to
expire, when it takes no handover. The report prints these failures as "unmet", so that they cannot hide.

## Open loop without a queue
An operation that is due but cannot be sent is not stored anywhere. The schedule's next due time just falls behind the
clock, and key, fence and value are chosen when there is room. A stall or a fivefold overload therefore costs the generator
no memory, and every operation is still timed from when it was due. A failure counts as the 5 s deadline, however prompt.

## Histograms
HDR histograms, two digits for the totals and one for the thousands of (group, 10 s) windows. The library's own encoding
has a 40-byte header and a zlib stream for each, so ours is the bare counts as text. Shards are merged by adding counts.
A group's gap cannot be merged exactly; the merge takes the longest that any shard saw, which can only overstate it.

## The peers
etcd and Redis run under the same lanes and oracle (`tools/compare`), with plain overwrites only and no encryption.
Redis gets one `WAIT 2` for each pipeline rather than each write. It still held only 5,000 a second, which looked like a
mistake of ours. It is the rewriting of its append-only file, which stalls it for 60 to 120 ms; with rewrites off it held
54,000. Both figures are reported, since Muster's include its snapshots.

## What it found
- **The queue that nobody could see.** See [overload.md](overload.md).
- **A cliff at second 125**, which no short trial could show. At 150,000 a second, each second's write p99 went from 10 ms to
  25 ms and stayed there. Replies are forgotten by whole seconds, and `Advance` dropped 4,096 an entry until that second's
  44,000 were gone. I first blamed the large snapshots; the per-second timeline showed the step, at the age of the first IDs.
  Since ba0a276 the writes drop two each instead, and in the one run at 180,000 that held, the seconds after 125 were about 2 ms slower than those before.
- **A meter that read 31 cores for five voters** while one was frozen. It divided each process's CPU time by the time
  between that process's own readings, and took any counter that fell for a restart. It now divides by the run's length
  and believes only a fall in CPU time.

## Metering, and slow syncs

`measure` asked each voter for its CPU time over HTTP, and left out any that did not answer. Once it had run out of files, it reported one voter in a hundred, and did not fail.
It now reads the kernel's clock of every process that it has started, or the final account of one that has exited, and ends the run if it cannot. `muster bench` must still ask, and says how many did not answer.

`--sync-delay` imitates a slow volume with no switch in the product. A seccomp filter holds each sync until another process lets it go on. A preloaded library cannot work, since Go makes its own system calls,
and a delaying block device needs root and a kernel module. Each sync costs a voter one more wake-up, so use it for latency and not for CPU.
