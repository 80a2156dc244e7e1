# A voter whose disk was unmounted filled the disk beneath

**Found by** an independent tester (a model), at `07abe896`.

**How it showed.** A broken data disk was unmounted, to be replaced. Its running voter rebuilt its whole store on the system's disk, where the new disk then hid it.

**Cause.** Only `muster up` looked at `/etc/fstab`, before a start. A voter that has given up its storage makes its directory again by itself.

**Fix.** A data group's voter makes the same check whenever it begins to write in its directory, and tries again until the disk is there.

**Cost.** It reads `/etc/fstab` and the mount units at each such beginning.

**Test.** `TestAVoterMakesNoDirectoryWhileItsDiskIsAway`.
