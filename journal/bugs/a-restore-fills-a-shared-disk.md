# The plan of a restore passes though a host's disk is too small, and the fleet is then down

**Found by** the outside review of `6876a3c`.

**How it showed.** With 20 MiB free on each host and four shares of 11 MiB, the plan passed. The restore emptied every group, filled all five disks, and stopped.

**Cause.** Each share was compared alone with the free space, and only one copy of it was allowed for.

**Fix.** A voter's status names its file system. The plan adds up the shares on each, twice over, for the log and a snapshot. `resize` and `move` add up their targets in the same way.

**Cost.** One more field in the status. Voters of an older build, and those of different machines on one network file system, are still counted alone.

**Test.** `TestARestoreAddsUpTheSharesOnOneDisk`.

**A second reader** ran the original case again, and closed its twin. `rebalance` and `host remove` checked one voter at a time, and a voter that has just arrived takes only half of what it will need.
They now require room for all the voters that the plan sends to a host before they hand over the first, except with `--gone`. `TestAHostMustHaveRoomForAllTheVotersThatAreToMoveThere` shows it, with reported sizes and no real disk.

**A third reader** saw the first test fail once the shares were no longer added up. No test of the server failed when a voter left its file system's name out, so `server.TestVotersOnOneFileSystemReportOneDisk` now checks that.
