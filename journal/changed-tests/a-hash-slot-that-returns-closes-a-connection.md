# A hash slot that returns closes a connection

`TestStockClientsSeeOnlyRedirectsDuringMoves` and `TestStockClientsSeeOnlyRedirectsInAResize` required that a move fail no call of five stock clients. But a voter [must end a connection](../bugs/a-pipeline-lost-its-order-when-its-hash-slot-arrived.md#why-the-connection-must-end) that it has redirected for a hash slot which then returns, and rueidis reports that as `EOF`.

For the other four clients nothing has changed, nor have the workloads and times. rueidis alone is allowed:

- **During moves:** one closed connection and one of the new `TRYAGAIN` for each move but the first. Those calls must not have counted.
- **In a resize:** four closed connections and four of the new `TRYAGAIN`, which is one for each group that gains hash slots in a shrink. The call is repeated, and its count must be exact.

So they are weaker by just that much. A second reader (a model) accepted that, and the proof that the connection must end.
