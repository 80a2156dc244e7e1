# An old copy over a busy log went unnoticed

**Found by** a second reader of [the change that judges files by their bytes](new-file-times-unseat-every-voter.md), who rolled running voters' volumes back in four ways.

**How it showed.** `dd conv=notrunc` wrote older copies over a leader's files, while a client went on writing. The leader noticed nothing. An idle voter did, as did both with `cp` or a swap.

**Cause,** by reading. The old segment was shorter, so its zeros made a hole in the log and left the newest records, which are all that an append reads back. The next append replaced the file's time.
The manifest's new time used to give such a copy away, and now only its bytes count, which had not changed.

**Fix.** When the manifest has a new time, the records that the open segment has then are verified too, within the same budget for each check.

**That was too slow.** A check comes once a second and read 1 MiB, so a hole late in a segment stayed hidden for up to 16 s. In the audit's seed 9501, at `8061fab3`, two of a witness's disks got holes at 7.6 and 10.7 MB, and reported ready for ten seconds more.
The audit then killed two other voters, and the witness latched, which lost nothing. The open segment now has 16 MiB of its own in a check. That is read only after the manifest has got a new time, and was not timed.

**What remains.** Damage to the middle of a busy segment alone is found only at the next restart, as before.

**Test.** `storage.TestAnOldCopyOverTheStartOfABusyLogIsNoticed`, and `TestAHoleLateInABusyLogIsNoticedByTheFirstCheck`.
