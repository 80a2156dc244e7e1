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

## What is weaker than on one thread
- A budget can be passed by 64 KiB for each thread, and memory is taken back a turn or two late. No input is read meanwhile.
- A store that has held a record of over 2 KiB is asked for each key's size, under the lock. Parsing is then serial again, and the rest is not.
- The first such record in a process's life can meet reads that another thread has weighed as small. They have the bound of reads that a new leader has misjudged.

## Tests
Every test of `frontend` runs three times: at home, with porters, and with connections that move in every other turn. `porter_test.go` holds a thread back to force each race.
The drills, the tests of `server` and every fleet under the race detector run leaders that hand their clients out and take them back three times a second.
