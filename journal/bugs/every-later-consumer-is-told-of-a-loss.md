# After one loss, every later consumer was told of it

**Found by** a reviewer (a model), by reading.

**How it showed.** After a restore or a lossy recovery, each new consumer began with `missed` at 1, for ever. And one whose subscription had really been lost was not told, if its group was emptied before it came back.

**Cause.** The store could not tell a lost subscription from a new one, and what it did know stayed behind in a shrink.

**Fix.** A store counts the consumers that arrive, and its records bound that count, in the high bits of the restores' number. If a founding's log has them all, it knows whom it drops, and tells only those. A group's last parcel takes that knowledge along.

**Not chosen.** A time limit would leave a consumer that stays away untold. The names themselves in the records would narrow the rest, but witnesses of `85a9e87a` could not parse such a note.

**What failed.** It first covered restores too. A tester of the fix (a model) restored a backup to a new fleet, whose records had seen none of the old one's arrivals, and a consumer was not told of 30 lost events. So after a restore every new consumer is told again. That is [a limit](../../docs/limits.md#a-new-consumer-after-the-names-are-lost). A second reader (a model) found that its proof needs the disks and records to be lost, so a restore in place stayed open.

For a recovery, the records show how many arrivals the log lacks, so we tried telling only that many newcomers. A consumer that really was new came first, and the lost one then read `missed` at 0. That is worse, so it was undone.

**Cost.** One note more for a new consumer. If the log lacked an arrival, nothing had the lost name, so every new consumer was still told.

**Test.** `TestANewConsumerIsToldOfNoLossIfTheLogHadEverySubscription`, `TestAConsumerThatWasLostIsToldAfterItsGroupIsEmptied`, `TestARestoreTellsAConsumerThatNoRecordHasSeen`.

## The names in the records

From level 7 a note that raises the count also carries 8 bytes for each consumer that is subscribed, or is lost and has yet to be told. The record keeps the set that came with its highest count.

| choice | why |
|---|---|
| The whole set, and not each arrival | A list of arrivals only grows, so consumers that are named after pods would fill it. And a note may be lost, which a whole set survives |
| It is tied to the count | Between two arrivals the set can only shrink, so any set with the right count will do. The rule that an answer waits for the count then covers the names, and no answer waits longer |
| A higher count with no names erases them | They would lack the new arrival. The model loses a consumer otherwise |
| A witness invites the names in its receipt | A group reaches level 7 as soon as its own five voters can, while its witnesses may be of `edbca18c`. The invitation is in a field that those leave at zero, and that their voters ignore. A note without names has the old bytes |
| A backup names digests of its groups' passes | A restore may trust the records only if they are of the formation that was backed up. The fleet's name and keys do not show that, since a lost fleet can be formed again from the same folder. The IDs of records change whenever a witness has been away |

**Cost.** Up to 8 KiB in a record, and in one note for each arrival. A new leader's first receipt from each witness is followed by one more note. No other note grows.

### What remains, and its proof

The group must tell a consumer whose confirmed subscription was lost. So it can spare a new one only if the two runs leave different bytes on some disk or record that the founder reads. In each case below they do not.

| case | the run in which the consumer was lost |
|---|---|
| A record is lost, or its witness is taken for dead | Only that record gave the receipt for its subscription, and the disks are from before |
| The backup is of another formation | It subscribed there, after the backup. This fleet never heard of it |
| The backup is by an earlier release | As above: its manifest is the same whichever formation it is of |
| The group or a witness is below level 7 | The record has only the count, and a new consumer in its place gives the same count |

Two more cases are not forced. So they are [known issues](../../docs/known-issues.md#after-some-losses-every-new-consumer-lists-its-prefix): a needless listing, which [the contract](#a-count-is-no-proof) allows.

| case | what would close it |
|---|---|
| The set has over 1,024 names (`TestMoreLostConsumersThanARecordHoldsAreAllTold`) | Some bound is needed, but a filter in the same bytes would still spare most new consumers |
| A loss comes between a leader's first two notes, and the first raised the count. It had no names, since its sender had yet to be invited | A witness could refuse that note. We did not build that, because a sender that can name nobody would then need another answer, and a mistake there would stop the group |

A later look (by a model) left both open. The first is the bound of `MaxConsumersBytes`, 8 KiB in each record and in a note. For the second, a leader could leave the count out of its first note, until it knows whether it is invited.
Every failover would then wait for one more round trip to a witness, and a record could get a base without the ceiling that covers it, which no model has. That is too much to risk for one needless listing.

**Second reader** (a model). The proof holds for the four cases of the first table. The limit also had the other two, and gave the last only for a new era, though every new leader must be invited. Both have moved.
I found one consumer that was lost and not told. The names were used only if the log counted fewer arrivals than the records, and a trial's disks can count as many of their own. They are now always used (`TestALogFromATrialWithAsManyArrivalsHidesNoLostConsumer`).
That tells a name once if it unsubscribed after the group's last arrival, and returns after a loss. Below level 7 there are no names, and such a trial still hid the consumer, until the change below.

**Test.** `TestARecoverTellsJustTheConsumersThatItHasLost`, `TestARestoreInPlaceTellsJustTheConsumersThatItHasLost`, `TestAWitnessOfTheLastReleaseIsSentNoConsumers`, and on real processes `TestARestoreOverEmptyDisksTellsJustTheConsumerThatItHasLost`. The model is `spec/consumers.pml`.

## A count is no proof

**Problem.** Without names, a founder spared new consumers if its log counted as many arrivals as the records. A trial's log can. So can a deposed leader's, with no trial: it logs a subscription that is never confirmed, while its successor confirms another.
That needed only records without names, so level 7 had it too, in the two cases above.

**Fix.** A founding that loses writes and finds no names tells every later consumer. It sets the flag that level 6 already has, so no format changes, and a rollback stays possible.

**Not chosen.** The count could be trusted where the log and every record end in one leader's term. That is a second rule, for a state that ends with `upgrade --finish`. And at level 6 a parcel brings lost names without raising the count, so it would still have a hole.

**Cost.** After a lossy `recover` below level 7, each new consumer lists its prefix once, even if no subscription was lost. `edbca18c` spared it then. Its Go consumers need a `Missed` after such a `recover` in any case.

**The contract.** A `missed` after a loss has only ever promised "if", and `edbca18c` gave it to every new consumer after any restore. The manual now says "may have missed", and [the limit](../../docs/limits.md#a-new-consumer-after-the-names-are-lost) says when.
Its proof shows that a founder with no names must tell everyone. It does not show that the names had to be missing in the two cases above, nor that the count could never be trusted.
We first moved those two cases to the limits. A second reader (a model) refused that, since a fix could narrow them, and accepted the case of level 6.

**Test.** `TestALogFromATrialWithAsManyArrivalsHidesNoLostConsumer` at both levels. The model has trials, and fails with `COUNT_TRUSTED`.
