# The group that is rolled back has a counter

The outside check's `proxy` scenario increments 32 counters, restores group 0 to backups of three seconds earlier, and requires a latch. In one run of CI group 0 restarted by itself, and the check reported promises 5, 12, 23, 27 and 85 as broken.

That run's random moves had left group 0 with hash slots 2730 to 4095. The counters nearest to those are in 1883 and 4177. The only other write was at most a `DEL` of an absent key, so the restore changed no data.
None of the 960 readers saw an older value, and the proxy reported no loss. Its disks were not kept, but with that layout forced, the old scenario raised the alarm again and the new one held.

The scenario now rolls back the group that owns the first counter. Its checks, timing and seed are unchanged.

A model that did not write the change read it, and found it at least as strict: no check is gone, and the rolled-back group now has a counter that is being incremented. The account agrees with the code. It ran nothing, and did not check the figures of CI's run.
