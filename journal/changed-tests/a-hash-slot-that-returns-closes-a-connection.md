# A hash slot that returns closes a connection

`TestStockClientsSeeOnlyRedirectsDuringMoves` and `TestStockClientsSeeOnlyRedirectsInAResize` required that a move fail no call of five stock clients. But a voter [must end a connection](../bugs/a-pipeline-lost-its-order-when-its-hash-slot-arrived.md#why-the-connection-must-end) that it has redirected for a hash slot which then returns, and rueidis reports that as `EOF`.

For the other four clients nothing has changed, nor have the workloads and times. rueidis alone is allowed:

- **During moves:** one closed connection and one of the new `TRYAGAIN` for each move but the first. Those calls must not have counted.
- **In a resize:** four closed connections and four of the new `TRYAGAIN`, which is one for each group that gains hash slots in a shrink. The call is repeated, and its count must be exact.

So they are weaker by just that much. A second reader (a model) accepted that, and the proof that the connection must end.

## A later reading

A third model checked the proof and both tests. **Users did lose something, but the old tests cannot come back.** They passed only because the voter broke a pipeline's order, which is a wrong answer.
The voter cannot tell a client that has read its redirect from one that is still writing, so that connection must end, and rueidis fails a call on any connection that has ended.
The allowance is tight: it is counted for each move, and a failed call must not have been applied.
What was wrong was the manual. The page on resizing still said that clients see only `MOVED`, and neither the limits nor the known issues had this. It is now [a limit](../../docs/limits.md#a-hash-slot-that-comes-back).
