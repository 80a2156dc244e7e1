# A program's own repeat of an ID counts as a new write after a `recover` or `restore`

**How it showed.** A second reader staged it on real voters, while checking [the Go client's fix](bug-the-client-calls-a-lost-write-unapplied.md). A counter was incremented under `ONCE`, backed up and restored, and the repeat incremented it again.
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

A backup from below level 4 has no replies, which was [a bug of its own](bug-a-backup-from-below-level-4-has-no-ids.md).

## Open: the write is lost too

This is so after a lossy `recover`, and for a write that came after the backup. Take one run in which the first attempt was applied and lost, and one in which it never arrived. They leave the same disks, and bring the same repeat.
In the first run only the lost reply is right, and in the second only performing the write is. So no group can answer both.

**How wrong is it?** The repeat is judged as in the second run, so the history that survives has the write at most once, and every later reply agrees with that history. A failed condition is true of it too: no attempt has left a trace.
Only someone who saw the lost attempt, by its reply or by a read, can see a contradiction. That witness has seen a write that the operator has agreed to lose, and would see one with no repeat at all.
What the repeat adds is that its sender gets a definite answer and no warning. If it is told of a failed condition, it may assume that nobody has acted on its write.

**Refusing.** An ID is any 64 bytes and has no date, and a repeat may come on a new connection. So a group cannot tell a repeat from a new write, and would have to refuse every write with an ID until 225 s after the old era could last have served.
That would be sound. But the Go client gives its writes IDs, so it would stop nearly all writes for almost four minutes after each disaster, including those of clients that notice the loss by themselves. It would bring no write back, and only turn that answer into a timeout.
It was not built. An operator who prefers it can wait that long before confirming, and a stock client can get the same warning from the [continuity](../docs/reference/commands.md#noticing-lost-writes).
Test: `test.TestOpenBugAProgramsOwnRepeatCountsAsNewAfterALossyRecover`.

## A second reading

A second reader ran the new tests under the race detector, and read the code for resumed restores, other numbers of groups and pinned fleets, without finding a wrong answer. One more cost came of that reading, and was not measured.
Restored replies are remembered afresh, beside those of new writes. So a group that goes straight back to its former load holds up to twice its usual replies for 225 s, and refuses writes with `OOM` if it lacks the room.
