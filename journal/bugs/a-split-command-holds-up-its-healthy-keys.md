# In the proxy, a command over a dead group held up healthy keys

**Found by** an independent tester of the clients and connectors (a model).

**How it showed.** An abandoned `DEL` over two groups held its healthy keys until it ended. And 100 connections that looped on such an `MGET` stopped a healthy group for everybody, for 30 s at a time.

**Cause.** A split command was one job on all its hash slots, and was charged wholly to its last hash slot's group.

**Fix.** Each hash slot's part has its own place in the order, is charged to its own group, and gives both up when it ends.

**Cost.** A `DEL` behind a stuck write of one of its keys now deletes the others, and then ends its connection. It used to be refused whole. A listing of the whole fleet still waits for abandoned writes, as it does for their group.

**What failed.** A split command first gave up its place each second, to see which of its groups were late. A tester of the fix (a model) showed that 500 connections with large `DEL`s then starved on a healthy fleet. Keeping its place until its claims changed was not enough, since a busy group is late now and then. On three cores 88 of 2,246 `DEL`s still waited 30 s. Room now goes to the oldest request, however often it has queued: none of 2,291 failed, and the slowest took 15.5 s against a median of 10.9.

On more cores that load once ended in `OOM`. By arithmetic that is [the stated limit](../../docs/reference/commands.md#limits): each key's `DEL` leaves a remembered reply of 72 bytes, so about 6,000 commands of 1,000 keys fill three groups of 128 MiB.

**Test.** `TestAnAbandonedDeleteDoesNotHoldUpItsHealthyKeys`, `TestCommandsOverADeadGroupLeaveAHealthyOneItsShare`, `TestASplitCommandKeepsItsPlaceWhileItWaitsForRoom`.
