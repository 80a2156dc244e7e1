# A program's own repeat of an ID counts as a new write after a `recover` or `restore`

**Found by** a second reader, who was trying to break someone else's fix.

**How it showed.** A second reader staged it on real voters, while checking [the Go client's fix](the-client-calls-a-lost-write-unapplied.md). A counter was incremented under `ONCE`, backed up and restored, and the repeat incremented it again.
The repeat of a successful create with `client.ID` got `ErrExists`. After a lossy `recover`, such a repeat made the session again, with another version.

**Cause.** A backup had writes but no IDs. A `recover` loses an ID together with its write.

## Fixed: a restore that keeps the write

A backup now holds the remembered replies, and a restore loads each into the group that owns its hash slot. The repeat gets exactly the first reply. Its version and fence no longer work, just as if that reply had been slow to arrive.
A backup must show no fence, and a reply does not say whether its second number is a fence or a count. So both numbers are masked with a hash of the write's ID, which the backup does not have.

**Cost.** About 60 bytes of backup for each write with an ID in the last 225 s. Such a backup has format 2, which `6876a3c` refuses with "use a newer muster". Backups of format 1 restore as before.
Until two minutes after the replies expire, a restore needs room for them, raises the feature level to 4, and refuses a fleet below that. Later it leaves them out, so the operator's clock must not be more than two minutes ahead of the backup's.
While a group has such replies, each new write with an ID takes one more SHA-256. Whoever can read a backup, and guess a recent write's key and ID, can work out its fence.

**Tests.** `test.TestAProgramsOwnRepeatGetsTheFirstReplyAfterARestore`, `sim.TestARestoreKeepsTheIDOfAWriteThatItKeeps`, `session.TestARestoreKeepsRepliesWithoutShowingTheirNumbers` and `backup.TestRepliesGoToTheirKeysGroupsUnlessTheyHaveExpired`.
By hand, with `6876a3c`: its backup was restored by this build. Its command got a backup of format 1 from new voters, and refused one of format 2. This build's command refused to restore a fresh backup to its voters, and restored one that was dated earlier.

A backup from below level 4 has no replies, which was [a bug of its own](a-backup-from-below-level-4-has-no-ids.md).

## Fixed: a repeat through the Go client that got no answer

The documents tell a program to settle `ErrUnknown` by repeating the write with its `client.ID`. The client had forgotten the first call by then, so after a lossy `recover` it sent the repeat as a new write.
It now remembers, for the window of IDs, in which continuity each such write went unanswered. A later call with that key and ID goes on from there: it asks whether the ID may be lost, and if so ends in `ErrUnknown`. That holds for single writes, batches and transactions.

**Cost.** One entry and one timer for each unanswered write with a program's own ID, and one look-up for each write with such an ID. After a `recover` that may have lost writes, those writes cannot be settled by a repeat, even if they have survived. No other write is affected.

**Test.** `test.TestAProgramsOwnRepeatThroughTheSameClientStaysInDoubtIfItsIDMayBeLost`, whose three cases of loss failed on real voters without the fix.
A tester saw that too, and made such repeats [across restores, recoveries, moves and an upgrade](a-roll-call-and-a-move-leave-a-write-unknown.md) without getting a wrong answer.

## Open: the write is lost too

This is so after a lossy `recover`, and for a write that came after the backup, when a stock client or another `Client` makes the repeat. Take one run in which the first attempt was applied and lost, and one in which it never arrived. They leave the same disks, and bring the same repeat.
In the first run only the lost reply is right, and in the second only performing the write is. So no group can answer both.

**How wrong is it?** The repeat is judged as in the second run, so the history that survives has the write at most once, and every later reply agrees with that history. A failed condition is true of it too: no attempt has left a trace.
Only someone who saw the lost attempt, by its reply or by a read, can see a contradiction. That witness has seen a write that the operator has agreed to lose, and would see one with no repeat at all.
What the repeat adds is that its sender gets a definite answer and no warning. If it is told of a failed condition, it may assume that nobody has acted on its write.

**Refusing.** An ID is any 64 bytes and has no date, and a repeat may come on a new connection. So a group cannot tell a repeat from a new write, and would have to refuse every write with an ID until 225 s after the old era could last have served.
That would be sound, but would stop nearly all writes for almost four minutes after each disaster, since the Go client gives its writes IDs.

**The attempt that failed.** We built the narrowest refusal that a group can make, and ran it on real voters. For 220 s after a lossy `recover` or a `restore`, it answered `TRYAGAIN` to each write with an ID, except on connections that track positions, as the Go client's and the proxy's do.

- It worked for a stock client, whose repeat was refused. The Go client's writes, and writes without an ID, were served at once.
- A stock client's new write with an ID was refused for the whole 220 s. That is longer than the 120 s in which it may repeat, so every such write of the first 100 s would fail for good. It punishes just the programs that follow the advice to use IDs, and a stock client that left them out would be served.
- `TestNothingFromBeforeARestoreWorksAfterIt` failed, since a restored fleet took no such write within its 90 s. So did `TestAProgramsOwnRepeatGetsTheFirstReplyAfterARestore`, though looking the ID up first would have mended that one.
- It was not whole. A repeat of a `client.ID` through a new Go client was still performed as new. To refuse that too, the client would have to mark such writes, and they would stop as well.

So it turns a minute's recovery into an outage of almost four minutes for new sessions, in order to withhold an answer that is true of every write that survives. It brings no write back, and the refused repeat ends in a timeout. We did not keep it.
An operator who prefers that outage can wait so long before confirming, and a stock client can get the same warning from the [continuity](../../docs/reference/commands.md#noticing-lost-writes).
Test: `test.TestOpenBugAProgramsOwnRepeatCountsAsNewAfterALossyRecover`.

## A second reading

A second reader ran the new tests under the race detector, and read the code for resumed restores, other numbers of groups and pinned fleets, without finding a wrong answer. One more cost came of that reading, and was not measured.
Restored replies are remembered afresh, beside those of new writes. So a group that goes straight back to its former load holds up to twice its usual replies for 225 s, and refuses writes with `OOM` if it lacks the room.

**Closed for [dated IDs](../dated-ids.md).** Their repeat gets `TOOLATE` (`test.TestARepeatOfALostWriteIsTooLateAndANewOneIsServedAtOnce`). For undated ones it is [a limit](../../docs/limits.md#undated-ids).
A restore now loads a backup's replies whatever its age seems to be.
