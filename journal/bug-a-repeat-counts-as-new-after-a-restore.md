# A program's own repeat of an ID counts as a new write after a `recover` or `restore`

**How it showed.** A second reader staged it on real voters, while checking [the Go client's fix](bug-the-client-calls-a-lost-write-unapplied.md). A counter was incremented under `ONCE`, backed up and restored, and the repeat incremented it again.
The repeat of a successful create with `client.ID` got `ErrExists`. After a lossy `recover`, such a repeat made the session again, with another version.
The documents promised that a repeat within the window has no effect and gets the first reply, and made no exception. So this is a bug, though they now describe it.

**Cause.** A `recover` loses an ID together with its write. A backup has writes but no IDs. The Go client's fix covers only the repeats within one call, since only there does it know where the earlier attempt went.

**Why it is open.** After a lossy `recover`, nothing can give the first reply. A run in which the first attempt was applied and lost, and one in which it never arrived, leave the same disks and bring the same repeat, and need different answers.
Two changes could narrow the bug. It was found too late for either, and **neither has been built or tried.**

- A backup could carry the remembered replies. That would mend the case of a restore that keeps the write, and would change the format of backups.
- A group could refuse every write with an ID for a whole window after either command. No answer would then be wrong, but nearly all writes would wait two minutes more after each disaster.

**The Go client's own repeats** have one such case, which was staged too. A `recover` below feature level 4 is noted only in its own group's roster. If the hash slot moves before the repeat, its new group knows of no loss, and the call gets `ErrConflict`.
The client could ask the former group as well, but that may be down or retired, and one group's fault would then reach another's calls. That has not been tried either.

**Meanwhile.** After either command, read the session instead of repeating a write that began before it. A stock client can tell from the [continuity](../docs/reference/commands.md#noticing-lost-writes).

**Tests.** `test.TestOpenBugAProgramsOwnRepeatCountsAsNewAfterARecoverOrRestore` and `test.TestOpenBugAMoveHidesARecoverBelowLevel4FromAWriteInDoubt`.
