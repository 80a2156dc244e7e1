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

**What is not ordered.** The parts of one `MGET` or `DEL` over several hash slots still run side by side.

**Tests.** `proxy.TestAConnectionsCommandsTakeEffectInTheOrderSent`, and the rest of `sequence_test.go`.
