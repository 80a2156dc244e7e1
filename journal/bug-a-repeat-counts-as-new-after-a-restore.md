# A program's own repeat of an ID counts as a new write after a `recover` or `restore`

**How it showed.** A second reader staged it on real voters, while checking [the Go client's fix](bug-the-client-calls-a-lost-write-unapplied.md). A counter was incremented under `ONCE`, backed up and restored, and the repeat incremented it again.
The repeat of a successful create with `client.ID` got `ErrExists`. After a lossy `recover`, such a repeat made the session again, with another version.
The documents promised that a repeat within the window has no effect and gets the first reply, and made no exception. So this is a bug, though they now describe it.

**Cause.** A `recover` loses an ID together with its write. A backup has writes but no IDs. The Go client's fix covers only the repeats within one call, since only there does it know where the earlier attempt went.

**Why it is open.** After a lossy `recover`, nothing can give the first reply. A run in which the first attempt was applied and lost, and one in which it never arrived, leave the same disks and bring the same repeat, and need different answers.
Two changes could narrow the bug. It was found too late for either, and **neither has been built or tried.**

- A backup could carry the remembered replies. That would mend the case of a restore that keeps the write, and would change the format of backups.
- A group could refuse every write with an ID for a whole window after either command. No answer would then be wrong, but nearly all writes would wait two minutes more after each disaster.

**Meanwhile.** After either command, read the session instead of repeating a write that began before it. A stock client can tell from the [continuity](../docs/reference/commands.md#noticing-lost-writes).

**Test.** `test.TestOpenBugAProgramsOwnRepeatCountsAsNewAfterARecoverOrRestore`.
