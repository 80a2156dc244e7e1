# A position was given without a receipt

**Found by** an independent tester of receipts (a model), at `85a9e87a`.

**How it showed.** With no witness in reach, `SESSION.POSITION ... WITHPOSITION` gave the position of a write that had got `UNKNOWN`. After a restart that lost nothing confirmed, the group called that position lost.

**Cause.** The verdict `held` needs no round, and the front end added whatever had been applied when it replied.

**Fix.** With that option the command is a linearizable read, and the position is taken before the receipt is asked for.

**Cost.** One read's round for [every 256 verdicts](verdicts-one-by-one-shut-a-client-out.md) that the Go client asks for, which it does only after a new era or a move.

**Test.** `TestThePresentPositionIsNotGivenWithoutAReceipt`.
