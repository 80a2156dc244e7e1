# A repair of aliases missed a group that was added meanwhile

**Found by** a tester (a model), by reading. Real processes then showed it.

**How it showed.** Another folder grew the fleet during a repair. The repair said that all was well, and the new group went on refusing commands on aliases.

**Cause.** A repair lists the groups and owners once, and only its own folder's lock keeps moves out. By reading, a parcel could also leave before its source had revoked the old tokens, for a group that was told to revoke fewer.

**Fix.** Before it reopens any group, a repair reads the owners again, and begins afresh if any move has been ordered. If its folder does not list the new group, it stops, and says so.

**Cost.** Beside another folder's resize, the aliases stay closed until that ends. A move that is ordered after the last look can still leave its target closed, with its aliases repaired, and `status` then names the command.

**Test.** `TestARepairOfAliasesTakesInAGroupThatGetsHashSlotsMeanwhile`.
