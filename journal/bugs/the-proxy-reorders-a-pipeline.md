# The proxy reordered one connection's pipelined commands

**Found by** a model that used the product as a new user would. The proxy's page admitted it, but also says that it looks like one Redis.

**How it showed.** A program pipelined `SET data` and `SET flag`, and another saw the flag without the data.

**Cause.** A command waited only for its connection's earlier commands on the same hash slot.

**Fix.** Each job waits for the one before it. `--unordered` and `CLIENT UNORDERED` give the old rule. The Go client settles a call, through all its retries, before the next begins, so no failover or move can change the order.

- Reads wait for reads too. A pipelined `GET flag`, `GET data` shows the same anomaly if the second is read first.
- After `ERR not applied`, the writes that had already arrived get it too. Otherwise an outage of the data's group would set the flag alone. Closing the connection, as a voter does, would make libraries resend what had been applied.
  They are told apart by when they arrived. A flag that lasts until no write is unanswered would never be cleared on a connection that many threads share.
- A command's timeout runs while it waits. So one that has spent half of it behind commands that were answered gets a new one, and is overdue as before.
- A command that waits behind another group's holds its own group's room, so one outage could have stopped every connection. All such commands now share a quarter of the room.

Holding up the connection's reader would have been simpler, and needed neither of the last two. But a program that hangs up and reconnects could then overtake its own commands, which would still be unread.

**Writes to one group travel together.** Each names the one before it, with `ONCE id AFTER key earlier-id`, and the state machine performs it only if it remembers that one's reply. Otherwise it remembers `EARLY`, so no delayed attempt can be applied, and the proxy makes the write anew once the one before has ended.
Each write is still a call of its own, with its own retries and its own record of losses. `EARLY` is stored as a `CONFLICT` with a version that no write has, so snapshots, parcels and backups are unchanged. A group below feature level 7 gets its writes one by one.

| other ways | why not |
|---|---|
| one `MULTI` for a run of writes | it has one hash slot. Lifting that needs a call that splits when a move parts its keys |
| rely on the order of the client's connection | that is `UNORDERED`, so overload or a move refuses one write and applies the next, and repeats go in any order |
| an ordered connection to each leader for each program | 10,000 programs' connections times every group |

**Cost.** Commands a second from `redis-benchmark -r 100000 -d 256`, three runs of each, alternately. The fleet, the proxy and the load shared three cores of a busy machine, so only the ratios count. Keys were uniform, and replies were not checked.

| groups | load | `--unordered`, as before | ordered | ordered, without `AFTER` |
|--:|---|--:|--:|--:|
| 1 | `SET`, 1 connection, 16 deep | 2,821; 3,356; 3,521 | 2,519; 3,190; 2,751 | 293; 315; 300 |
| 1 | `SET`, 50 connections, 16 deep | 40,886; 39,088; 27,304 | 47,244; 34,091; 33,103 | 9,713; 8,216; 7,651 |
| 1 | `SET`, 50 connections, no pipeline | 7,042; 7,924; 8,104 | 7,634; 6,341; 8,696 | 7,559; 6,566; 7,429 |
| 1 | `GET`, 1 connection, 16 deep | 12,945; 8,180; 16,064 | 1,544; 1,449; 1,485 | 1,298; 1,527; 1,637 |
| 3 | `SET`, 1 connection, 16 deep | 2,574; 3,914; 3,221 | 721; 867; 792 | 628; 558; 570 |
| 3 | `SET`, 50 connections, 16 deep | 21,798; 3,106; 30,769 | 8,016; 9,023; 7,364 | 5,004; 6,853; 5,567 |
| 3 | `SET`, 50 connections, no pipeline | 6,017; 6,242; 6,277 | 6,188; 5,970; 5,995 | 6,072; 6,124; 6,757 |
| 3 | `GET`, 1 connection, 16 deep | 14,035; 11,940; 17,094 | 1,103; 1,197; 1,123 | 954; 891; 919 |

So a program that does not pipeline pays nothing, and nor do pipelined writes to one group. Writes that are spread over groups are three to four times slower, and pipelined reads of different hash slots about ten times.
Reads have no ID to name, so only those of one hash slot go together. The run of 3,106 was not explained.

**A tester** (a model) found two writes that `edbca18c` applied and this refused. Behind a write that got `NOPERM`, the next got it too, since its `AFTER` named that key. And in a full group, a `SET` right behind a `DEL` got `OOM`, since a voter judges room on arrival.
Neither refusal is remembered, so no later write can have followed it, and the proxy now makes such a write anew in its turn. The one `OOM` that is remembered stays final. The cost is a second attempt at each such refusal. Tests: `TestARefusalThatMayBeDueToTheWriteBeforeIsNotFinal`, `TestAWriteThatWasPerformedAndFailedIsNotMadeAnew`, and for `AFTER` itself `sim.TestLinkedWritesKeepTheirOrderThroughFailovers`.

**What is not ordered.** The parts of one `MGET` or `DEL` over several hash slots still run side by side.

**Tests.** `proxy.TestAConnectionsCommandsTakeEffectInTheOrderSent`, the rest of `sequence_test.go` and `links_test.go`, `frontend.TestAWriteNeverOvertakesTheOneThatItNames`, and on real processes `programs.TestAReaderSeesAPipelinesWritesInOrderThroughFaults`.
