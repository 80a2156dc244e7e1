# A backup's manifest shows the newest session's fence

**Found by** a second reader, who was trying to break someone else's fix.

**How it showed.** SECURITY.md said that no fence can be learned from a backup. A second reader found one in the manifest, which is never encrypted.

**Cause.** The manifest had each group's counter, and that is the last version, fence or token that the group gave out.

**Fix.** A restore needs only a bound. So `muster backup` rounds the counter up to the next multiple of 2^24, or to the clock in microseconds if that comes first.
Rounding alone could put a young group's bound ahead of the clock. A restore would carry that over, and a `recover` relies on the clock to outnumber what a lost log gave out.

**Cost.** None. The format is the same, and backups of earlier releases still have the exact counter. A fence is still no secret: fences are consecutive, and SECURITY.md says that one can be guessed.

**Tests.** `TestABackupsManifestGivesAwayNoFence`, which fails without the fix, and `TestABlurredCounterIsABoundThatDoesNotOvertakeTheClock`.

**Another reader** backed up and restored real groups twice over. The backup was made by 6876a3c and restored by this build, or the reverse, or both were done by this build. Each restore succeeded, with versions above the bound and above a fence that was given out after the backup.
