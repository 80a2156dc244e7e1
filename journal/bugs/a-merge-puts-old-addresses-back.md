# A grow beside a rebalance put the old addresses back

**Found by** an independent tester of resizes (a model).

**How it showed.** `apply --keep theirs` was refused, and `--keep mine` undid ten moves in fleet.toml. After a power cut those voters started on superseded disks, and the fleet latched.

**Cause.** A merge took one side's whole placement, always refused the side with fewer groups, and asked no voter.

**Fix.** The chosen side gets the groups and witnesses that only the other has, so such a merge retires no group. Unless forced, it is refused if it drops an address at which a voter serves.

**Cost.** A shrink that is merged with a change of addresses must be run again.

**Test.** `TestAMergeKeepsOneSidesAddressesAndTheOthersNewGroups`.
