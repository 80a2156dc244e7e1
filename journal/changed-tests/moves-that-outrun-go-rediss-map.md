# Moves that outrun go-redis's map

`TestStockClientsSeeOnlyRedirectsDuringMoves` moves a hash slot back and forth, and required that go-redis fail no call. Once a move took only 30 to 60 ms, it failed three runs in four.

A hook traced the four attempts that go-redis allows a call. Its map still named A, from before the last move, and the hash slot was on its way back there.

1. A answers `MOVED` to B.
2. B holds the reply until the move is over, and answers `MOVED` to A.
3. A answers `TRYAGAIN`, since it [must not serve](../bugs/a-pipeline-lost-its-order-when-its-hash-slot-arrived.md) that connection this hash slot.
4. go-redis has reloaded its map meanwhile, one move too early, and asks B. The call fails with `MOVED`, and has not counted.

**A change to the voter was built, and not kept.** It closed a connection at the arrival if its redirected command had come alone, and the test passed 12 runs of 12. But that cuts a pipeline that comes in pieces, which go-redis may then reorder.

So the test now has two cases for go-redis:

- **With time to reload its map.** Each move waits until the client's map names the present owner, and then for the second in which a redirected connection counts as busy. No call may fail.
  Without that second, one run in 20 failed with the `TRYAGAIN`. We infer that the pool had two such connections.
- **With the rapid moves, unchanged.** One call may fail with `MOVED` or that `TRYAGAIN` for each move but the first, and must not have counted. This case is weaker than before by just that, and the reference says so.

## A later reading

A second model agrees with both cases. The failure needs one hash slot to go there and back within a call's four attempts, and the third attempt must be refused by [the same limit](../../docs/limits.md#a-hash-slot-that-comes-back).
The call is not applied, and the test checks that. The case with time to reload is as strict as the old test. Nothing else is hidden.
