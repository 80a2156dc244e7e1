# Consumers that pile up in moves make a snapshot too large to send

**Found by** the outside review of `6876a3c`.

**How it showed.** After 300 moves had each brought 64 consumers, every founder of the target panicked on a message of 22 MB.

**Cause.** All consumers went in the first chunk of a snapshot, and the link panicked above 16 MiB.

**Fix.** The first items are divided into chunks like the rest. The subscriptions of more than 524,288 consumers take several items. Consumers beyond 64 count as memory. A message that is too long is dropped and logged.
Refusing the consumers was rejected, since a move cannot be refused and a dropped consumer loses events.

**Cost.** Snapshots gain item 24, only in a group with that many consumers. An older build cannot read such a snapshot.

**Tests.** `session.TestNoNumberOfConsumersMakesAChunkTooLargeToSend`, `peer.TestAMessageThatIsTooLongIsDroppedAndTheLinkGoesOn`.

**A second reader** removed each of the four parts of the fix in turn, and saw a test fail each time.
