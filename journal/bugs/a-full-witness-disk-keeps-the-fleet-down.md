# One full witness disk kept the fleet down, and `status` blamed the network

**Found by** an independent tester of ordinary trouble (a model).

**How it showed.** Another program filled one witness voter's disk, and then the power failed. No group restarted, and `status` said to open peer ports.

**Cause.** A voter that cannot write a subdirectory answers nobody, and a witness needs all five slots. `status` showed a waiting voter's reason only if its group was not latched.

**Fix.** A witness's voter keeps a spare file of 4 MiB, which a process that finds the disk full deletes. `status` always names a voter that cannot use its directory, and the latch's advice points to it.

**Cost.** 4 MiB for each witness voter. A program that goes on writing can take the freed room first, and the fleet then waits as before, with the right advice.

**Test.** `TestRoomIsKeptForARestartOnAFullDisk` and `TestALatchNamesTheFullDiskThatKeepsIt`.
