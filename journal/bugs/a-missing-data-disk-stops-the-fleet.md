# One missing data disk kept the fleet down after a power cut

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** One host's data disk did not mount. Its witnesses' voters never started, so no group restarted. Mounting the disk changed nothing.

**Cause.** The systemd unit required that mount, and systemd does not retry a failed dependency.

**Fix.** The unit only wants the mount. `muster up` holds a data voter back while a disk that `/etc/fstab` or a mount unit puts at its directory is missing.

**Not chosen.** Ordering the unit after the mount. Witnesses would wait 90 s for a missing device.

**Cost.** A disk that is mounted by any other means is not waited for.

**Test.** `TestOnlyADiskThatShouldBeMountedIsMissed`.
