# A power cut could bring back a subdirectory that had been emptied

**Found by** a second reader, who was trying to break someone else's fix.

**How it showed.** A third reader of [the reclaiming of disk space](restarts-fill-the-disk.md) killed a process that had just hidden a subdirectory, let another reclaim, and cut the power.
The subdirectory came back without some of its files, so the storage read as damaged. This was on the simulated disk, which may keep any subset of unsynced changes, and was not seen on a real one.

**Cause.** A claimant with a full disk reclaims without making a subdirectory, and so had not synced the data directory. It deleted the files of a hidden subdirectory whose new name was not yet durable.

**Fix.** It syncs the data directory after listing it, as every other process does when it begins.

**Cost.** One sync each time that a claimant with a full disk reclaims.

**Tests.** `storage.TestAPowerCutBringsBackNoSubdirectoryThatAnotherProcessHasEmptied`, which failed before the fix.
In `storage.TestThreeProcessesThatJoinAndAreKilledLoseNothingInAPowerCut`, three processes join, reclaim, append and checkpoint in one directory, and are killed at random operations until the power is cut.
It checks every confirmed manifest, term, memo and entry. In half of its runs they prune too, and it then checks only that a log is left and that nothing is damaged.
An early version found this bug at seed 1637. With the fix, 20,000 seeds found nothing.
