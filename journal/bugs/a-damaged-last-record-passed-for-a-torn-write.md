# A damaged last record passed for a torn write

**Found by** an independent reader of the documents (a model).

**How it showed.** With one bit flipped in a log's last record, a scan gave the log without that record, and reported nothing. The disk still counted as current, though it had forgotten an entry that it had acknowledged.

**Cause.** Only a later record's marker showed that a record had once been whole, and the last has none after it.

**Fix.** Straight after each append's sync, the writer puts the next record's marker in its place. Readers need no change, so earlier releases notice the damage too.

**What failed.** The writer's own check against a backup that is copied over its file looked only for markers, and a backup now has the next one already. `TestOverwriteOfTheSameSizeIsNoticed` caught that. It now compares whole headers.

**Cost.** One more write of 8 bytes to the page cache for each append, and a page that the kernel writes once more when a log falls idle. It was not timed.

**Test.** `TestEveryFlippedBitIsDamage`, which used to exempt the last record. `TestABadLastRecordThatNoMarkerFollowsIsATornTail` keeps what it checked there.

## The loss of a log's whole end

The marker is not synced, and lies in the same block as the record that it vouches for. So a power cut could lose it, and damage to that block took both. The disk then counted as current. On three of a witness's disks, that lost receipts unnoticed.

| option | outcome |
|---|---|
| sync the marker | a second sync before every answer, and it is still in the same block |
| a second header in another block, within the same sync | a torn write can keep either without the other, so a header that is ahead proves nothing about the last record. It also makes every sync write two blocks |
| a stamp in a file of its own, written after each sync | chosen. It can be behind and never ahead, so a log that ends before it is damaged |

Only a witness's voters keep a stamp. The protocol trusts no data disk, and a group whose logs fall short of its records latches.
A background job syncs the stamp once a second while the log grows. Left to the kernel, it would lag by half a minute.

**A stamp must never call a sound log damaged.**
- It names its segment by the salt, and has a checksum. The first sketch had only two numbers that must agree, of which a torn read can make a third pair.
- It counts only for a segment with no successor, since `Keep` gives a copy the salt of its original.
- A build without stamps ignores the file, and never appends to a subdirectory that it did not make. So a rollback and a second upgrade leave every stamp true, and the format needs no new level.
- A copy of a live directory can have a later stamp than log. That disk does lack what it acknowledged, so "damaged" is right. The name sorts first, which spares tools that copy in order.

**Cost.** One more write to the page cache for each of a witness's appends, and one sync a second that nothing waits for. It was not timed.

**What cannot be fixed.** After a power cut, let a disk lose exactly what followed its last synced stamp. It then has the bytes that an earlier power cut would have left, and from those it must restart. Syncing the stamp before each receipt would shrink that window at the price of a second sync, but a disk that loses its last writes can lose the stamp's too. A loss needs this on three of a witness's disks, and a rollback of every data disk that has the entry.

**Tests.** `TestAStampShowsTheLossOfALogsWholeEnd`, `TestAWitnessLatchesIfThreeOfItsLogsLoseTheirEndsAfterAPowerCut`, `TestNoHarmToAStampMakesASoundLogDamaged` and `TestBuildsWithAndWithoutStampsTakeTurnsOnALog`. The package's tests of crashes, races and full disks now run with stamps. `TestALogThatLosesWhatFollowedItsSyncedStampPassesForSound` shows the limit.
