# A long backup failed if two of its senders restarted

**Found by** an independent tester (a model), on real processes.

**How it showed.** Two followers restarted over 30 s apart, while each was sending. The group had four voters throughout, and the backup ended with "it ends before its last piece".

**Cause.** `admin.Retry` counted its patience from the first failure, so the time in which the second voter was sending counted as failing.

**Fix.** An attempt that has stored a piece renews the patience, up to twelve times. Without that bound, a group whose every copy breaks off would be copied for ever.

**Cost.** Such a backup fails later than it did.

**Test.** `TestTheTimeInWhichAStepGetsOnDoesNotCountAsFailing`.
