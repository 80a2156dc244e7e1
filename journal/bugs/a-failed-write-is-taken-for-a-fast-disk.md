# A write that failed was taken for a fast disk

**Found by** the project's own earlier work, which had only noted it as a limit. The outside review of `6876a3c` listed it as a bug.

**How it showed.** It was found by reading. A claimant or a promiser on a slow disk rewrites its manifest now and then, to learn whether the disk has recovered.
If that write failed at once, as on a full disk, the process took its syncs to be instant, and shortened its own timeouts and the others'.

**Cause.** `Dir.Resample` dropped the error, and the timer recorded the call's duration whatever had happened.

**Fix.** A call that fails is no measurement. The process keeps its earlier estimate, and tries again later.

**Cost.** None. The error is still not fatal, since the manifest's content has not changed.

**Test.** `timers.TestAWriteThatFailsAtOnceIsNotTakenForAFastDisk`.

**A second reader** saw the test fail without the fix, and found a twin: a subdirectory that could not be made was timed in the same way. That is fixed too, and the same test covers it.
