# After one loss, every later consumer was told of it

**Found by** a reviewer (a model), by reading.

**How it showed.** After a restore or a lossy recovery, each new consumer began with `missed` at 1, for ever. And one whose subscription had really been lost was not told, if its group was emptied before it came back.

**Cause.** The store could not tell a lost subscription from a new one, and what it did know stayed behind in a shrink.

**Fix.** A store counts the consumers that arrive, and its records bound that count, in the high bits of the restores' number. If a founding's log has them all, it knows whom it drops, and tells only those. A group's last parcel takes that knowledge along.

**Not chosen.** A time limit would leave a consumer that stays away untold. The names themselves in the records would narrow the rest, but witnesses of `85a9e87a` could not parse such a note.

**What failed.** It first covered restores too. A tester of the fix (a model) restored a backup to a new fleet, whose records had seen none of the old one's arrivals, and a consumer was not told of 30 lost events. So after a restore every new consumer is told again. That is [a limit](../../docs/limits.md#a-new-consumer-after-a-restore). A second reader (a model) found that its proof needs the disks and records to be lost, so a restore in place stays open.

For a recovery, the records show how many arrivals the log lacks, so we tried telling only that many newcomers. A consumer that really was new came first, and the lost one then read `missed` at 0. That is worse, so it was undone. `TestOpenBugANewConsumerIsToldOfTheLossOfAnothersSubscription` has that order.

**Cost.** One note more for a new consumer. If the log lacks an arrival, is from below level 6, or a record is lost, nothing has the lost name, so every new consumer is still told. After a shrink that holds in the target too.

**Test.** `TestANewConsumerIsToldOfNoLossIfTheLogHadEverySubscription`, `TestAConsumerThatWasLostIsToldAfterItsGroupIsEmptied`, `TestARestoreTellsAConsumerThatNoRecordHasSeen`.
