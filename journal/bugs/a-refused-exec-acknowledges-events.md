# An `EXEC` that was refused for a move had acknowledged its events

**Found by** an independent tester, on real processes.

**How it showed.** A transaction wrote a key and acknowledged an expiry event, while its hash slot was frozen for a move. `EXEC` got `TRYAGAIN`, and the key was not written, but the event was gone.

**Cause.** [An earlier fix](frozen-hash-slot-stops-events-and-listings.md) lets an acknowledgement through whatever the group serves. The transaction's other commands were refused, and their refusal became the reply to the whole `EXEC`.

**Fix.** In a transaction, an acknowledgement is let through only while the group serves its anchor's hash slot, which is also that of the transaction's keys.
It carries the digest of what the group served when it was queued, so a later freeze refuses it too.

**Cost.** An acknowledgement in a transaction now waits for the move of its anchor's own hash slot. If another hash slot is frozen between its queueing and `EXEC`, it gets `STALE`, and its events are delivered again. No format changed.

**A second reader** tried 17 cases on real processes beside a frozen hash slot, and no refused transaction acknowledged anything. They included transactions queued before the freeze, the acknowledgement first, last and alone,
`WATCH`, `ONCE`, `CLIENT PLAINACKS`, an anchor of another hash slot, and `EXPIRED.SUBSCRIBE`, `EXPIRED.UNSUBSCRIBE`, `EXPIRED.READ` and `SESSION.LIST` in the transaction.
In a plain pipeline an acknowledgement does run after a write that is refused for the move, since consumers go on beside a frozen hash slot. [The reference](../../docs/reference/commands.md#order-and-overload) now says so.

**Test.** `frontend.TestATransactionThatIsRefusedForAMoveAcknowledgesNothing`.
