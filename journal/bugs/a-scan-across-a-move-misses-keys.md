# A scan across a move missed keys

**Found by** recreating public reports about Redis clients, on real processes.

**How it showed.** Across a grow, redis-py's `scan_iter` gave 5,272 of 6,000 unchanged keys, with no error. After a failover, `SCAN` got `MOVED`, which neither it nor GLIDE can follow for a command without a key.

**Cause.** A plain `SCAN` has no anchor, so nothing tied its cursor to the hash slots that its group had.

**Fix.** The cursor carries the sum of the hash slots' epochs, as its group knows them, modulo 32,749. It gets `ERR` if that has changed, or if hash slots are frozen. A hash would have failed once in 32,768 moves.
The sum alone failed if it rose by an exact multiple of that prime, which two moves of the whole keyspace can do. So from level 6 the number of its wraps is XORed into the 12 bits of the restore's tag, and it takes 4,096 times as many. That needs no stored count, and changes no cursor before the first wrap. After it, a cursor from before a restore gets the error for a move. Cursors stay within the 53 bits of a JavaScript number. An older build takes such a cursor for the end, so they begin at feature level 5.
A follower [relays](../relayed-reads.md) a `SCAN`, and across a failover both libraries then gave all 6,000 keys.

Starting again from the first row, as the proxy does, helps only a group that has gained keys. `TRYAGAIN` would be repeated by the library until the move was over, and would hide the loss again.

**Cost.** GLIDE tracks hash slots itself and might have coped, but gets the error too. A group whose move is stuck refuses every plain `SCAN`.

**What remains** is [a limit](../../docs/limits.md#a-scan-of-groups-one-by-one).

**Test.** `stock.TestAScanSurvivesANewLeaderAndFailsAcrossAMove`, `session.TestAPlainScanIsRefusedWhenItsCountOfMovesWraps`.
