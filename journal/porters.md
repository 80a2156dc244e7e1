# A busy leader's clients are served by threads that own them
<!-- topic: speed -->

## The problem
A leader was one loop. [Helpers](io-threads.md) moved its bytes, but parsing, applying and replying took 3 to 5.5 µs a command on that one thread.
So it was 90% busy at 160,000 commands a second from 200 clients, each step of a round waited for a turn of 1 to 2 ms, and calls failed.

**The roofline.** Only ordering and applying must be serial: about 1 µs to apply a command, 0.15 to copy its result, and 0.4 to put its write in an entry and in four messages.
That allows some 600,000 a second, and 400,000 with the loop two thirds busy.

## The design
`frontend/porter.go` has the outline. A *porter* is a second `Service`, on a loop of its own.

| what kept a leader on one core | now |
|---|---|
| `Client.Answer` encoded replies inside the voter's call | A burst keeps its own results, and gets only `Done` after the receipt. It is encoded on its connection's thread (`exchange.go`) |
| The frontend read the live store in 27 places | Six facts are in an immutable view, which is enough for ordinary commands. Anything else takes the voter's lock, which every part of a porter's `Config` does by itself (`view.go`, `visit.go`) |
| Shares updated common counters for each command | Each thread counts for itself, and publishes every 64 KiB and each turn (`tally.go`). The limits are still those of the whole voter |
| A refusal withdrew a connection's later requests at once | A `voter.Line` does that on the voter's thread, before the porter has heard of it |

Connections are accepted by the voter's loop, move to a porter with their requests still in flight, and come back when it is quiet or no longer leads. So a quiet voter has no porter, and runs the same functions one after another.

## Where the time goes
These are µs a command in the leader, from perf, in single runs. The host stole up to three cores in `crowd`. Without porters both rows fail calls.

| | the loop | of that: applying | copying results | entries and messages | porters | of that: parsing | replies | TLS | sockets | sending to followers |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `peak` at 300,000 | **2.0** | 0.9 | 0.14 | 0.34 | 3.1 | 1.1 | 0.4 | 0.5 | 0.4 | 1.5 |
| `crowd` | 3.4 | 1.5 | 0.3 | 0.43 | 9.5 | 2.5 | 1.2 | 1.5 | 2.4 | 2.2 |

- **The helpers stay, for the followers' links alone.** Their 1.5 µs would nearly double the loop. Only `prefetch.go` went.
- **Parsing takes 0.25 µs while its memory is in the cache,** so the rest is misses, and the parser was left alone.
- **A small burst costs the loop its cache lines,** which a porter wrote last. Taking it in, copying its results and ending it took 1.18 µs a command in `crowd` at 80,000, on a crowded machine.
  With the next bursts fetched ahead it took 0.67. That is one run each, and the second had a quieter minute: applying, which did not change, fell from 0.96 to 0.80.
- That change also spared TLS a read that could find nothing, and a copy of a write's only record. Those two were not timed alone.

## How many porters
The first build always used four. These are single runs of 7 s on an idle machine of 32 cores, with a real disk, while large rounds still waited twice. Each cell has write p50/p99 in ms, and µs a command in the servers.

| row | none | one | two | four |
|---|---|---|---|---|
| `crowd` | 13% fail; 17 | | 15/32; 29 | 14/30; 33. With naps of 500 µs in place of 150: 14/23; 31 |
| `half --values json --clients 200` | 52/440, and a few fail; 18 | | 18/35; 28 | 18/38; 31 |
| `four` | 11/28; 75 | | | 9.5/19; 105 |
| `carrier --sessions 20000` | 54/168; 19 | 43/146; 19 | | **1,696/3,015**; 21 |

So threads buy latency with CPU, mostly because quicker turns mean more packets, and on a full machine the wake-ups of idle ones cost more than they save.
`tuning/spread` therefore takes the first at half a core of work, and one more for each 0.8. A porter that has read its clients naps for half the time until the next round, and at least 400 µs.

## With that rule
Single runs of 6 s, in the same way, with the client and the rounds of an hour later. No target was met.

| row | target p99 | as built | variants |
|---|--:|---|---|
| `crowd` | 8 | 13.6/26; 32 | a thread for each 0.5 cores: 11.3/17; 30. Naps of 150 µs: 11.3/19; 31. The first run had slower syncs, 1.4 ms against 0.9, so neither was taken for a gain |
| `peak` at 400,000 | 15 | 390,000 answered, 2.5% fail; 11 | with no helpers for the followers' links the same, and the loop 84% busy in place of 60% |
| `half --values json --clients 200` | 15 | 18/39; 32, with a core stolen | a thread for each 0.5 cores: 20/66; 32 |
| `four` | 10 | 9.2/16; 95 | none: 9.4/31; 82. The first thread at a quarter of a core: 8.3/15; 88 |
| `carrier --sessions 20000` | 15 | **2,023/3,228**; 20, with 2.8 cores stolen | none: 156/471; 18, with 1.2 stolen |

The carrier fills the machine while its loops are little over half busy, so a porter's 2 µs only lengthen every queue. The first porter therefore now also needs a loop that is busier than the machine. That rule itself has not been timed.

**What separates the rows from their targets** is mostly no longer the loop. In `crowd` a call spent 7.8 ms in the leader: 0.4 on its way to the loop, 0.8 until its round, **3.0 until the commit, 3.1 more until the receipt,** and 0.4 on its way back.
In `peak` those two waits are 5.1 and 4.1 ms, so about 4,600 calls are in flight. That is near what one user may have, and the leader sheds. In `four` each call is two packets, which threads cannot make cheaper.

## In an overload
These are single runs too. The storm is [the evidence's](runs/summary-before-release-7.md#a-signalling-storm), for 6 s.

| | answers a second | emergency write p99 in the first second, ms | in the others |
|---|--:|--:|---|
| no porters | 23,100 | 172 | 33 to 45 |
| as built | 25,900 | 156 | 35 to 47 |
| an `allowedQueue` of 3 ms in place of 10 | 10,100 | 172 | 13 to 17 |

The shorter queue costs three fifths of the answers, and leaves the first second as it is, so it was not kept.
After 2 s at 400,000 a second from 200 clients, the next 4 s at 50,000 had a p99 of 2.3 s. So that overload still outlasts its cause, and we did not find out where those calls waited.

## Options that were not built
| option | why not |
|---|---|
| Fixed shards, each run inline or by a thread | A quiet voter would pay a nested `epoll_wait` and an end of turn for each shard, for ever |
| One lock around one frontend, with only sockets and TLS outside it | Parsing would stay serial, at 0.6 to 1.5 µs, and its state would pass from core to core |
| A view of everything | The store cannot be copied in each turn, and a forgotten use would be a data race. With visits it is only slow |
| A fixed part of each budget for each thread | One bulk loader would get a quarter of today's room |

## Wrong guesses
- **That threads could take turns at the exception for heavy commands.** The existing tests, run with porters, showed that a connection alone on its thread then got twice the turns of the others. Threads now publish their first claim, and the oldest wins.
- **That a command could be admitted and charged by two separate looks at the budget.** Another thread may change it in between. `admit` now decides for both.
- **That a porter ends each visit in its turn.** A loop that stops closes its connections after its last turn, so the first porter to stop kept the lock, and the process never exited. `TestPortersStopThoughEachStillHasAConnection` hangs without the mend.

## What is weaker than on one thread
- A budget can be passed by 64 KiB for each thread, and memory is taken back a turn or two late. No input is read meanwhile.
- A porter weighs every record as the store's largest, up to 6 KiB. A store that has held a larger one is asked for each key's size, under the lock. Parsing is then serial again, and the rest is not.
  A sketch of sizes by key would avoid that, but a read could then be weighed just before another thread's large write, and run just after it, as often as a client liked.
- That can happen once in a store's life, with its first such record. Those reads have the bound of reads that a new leader has misjudged.

## Tests
Every test of `frontend` runs three times: at home, with porters, and with a number of porters that keeps changing. `porter_test.go` holds a thread back to force each race.
The drills, the tests of `server` and every fleet under the race detector run leaders that change their number of porters ten times a second.
