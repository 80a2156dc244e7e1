# A damaged last record passed for a torn write

**Found by** an independent reader of the documents (a model).

**How it showed.** With one bit flipped in a log's last record, a scan gave the log without that record, and reported nothing. The disk still counted as current, though it had forgotten an entry that it had acknowledged.

**Cause.** Only a later record's marker showed that a record had once been whole, and the last has none after it.

**Fix.** Straight after each append's sync, the writer puts the next record's marker in its place. Readers need no change, so earlier releases notice the damage too.

**What failed.** The writer's own check against a backup that is copied over its file looked only for markers, and a backup now has the next one already. `TestOverwriteOfTheSameSizeIsNoticed` caught that. It now compares whole headers.

**Cost.** One more write of 8 bytes to the page cache for each append, and a page that the kernel writes once more when a log falls idle. It was not timed.

**What stays open.** The marker is not synced, since that would take a second sync before every answer. So a power cut in the next half minute can lose it. And damage to a whole block takes it along with the records.
Either leaves just the bytes that a torn write could. `TestOpenBugDamageThatTakesTheLastRecordWithItsMarkerGoesUnnoticed` shows that.

**Test.** `TestEveryFlippedBitIsDamage`, which used to exempt the last record. `TestABadLastRecordThatNoMarkerFollowsIsATornTail` keeps what it checked there.
