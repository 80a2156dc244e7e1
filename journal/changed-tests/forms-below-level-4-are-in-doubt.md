# Forms below level 4 are in doubt

In `recovery.TestARepairDoubtsEveryHashSlotThatALossMayHaveReached`, the sound groups are now formed at level 4, and every expectation is the same. The groups that they were before are rightly in doubt, which the former open test now requires.
The random model of repairs also has groups that were formed below level 4, and recoveries from empty disks below it, and twice the seeds. Its checks are the same.

A second reader checked this by reading, and found it as strict. No expectation was dropped, the old fixtures now require more doubt, and the model keeps its checks over more seeds.
