# A resize refused a consumer's acknowledgements

**Found by** an independent tester (a model), on real processes.

**How it showed.** During a shrink of a minute, a consumer that could handle twice the rate of writes lost up to 2,278 of 28,000 events, and was given up to 10,529 repeats.

**Cause.** Each order changes its groups' anchors, so an acknowledgement got `STALE` whenever a page took longer than an order. The consumer read the same page again, and its buffer overflowed.

**Fix.** A cursor belongs to the group. Its leader remembers the digests with which consumers have read, and takes an acknowledgement with any of them. The next read still gets `STALE`, so the consumer finds new groups.

**Options.** To take any anchor would be wrong: its hash slot may have moved here, and another group's cursor would discard events unread. The Go client could have repeated the acknowledgement with the new anchor, but that helps no other client.

**Cost.** 8 KB in a leader. An acknowledgement in a transaction, or with an `ID`, is judged as before.

**Test.** `TestAPageIsAcknowledgedThoughAMoveHasChangedItsAnchor`.
