# A move ended the ten seconds of a pool's takes

**Found by** an independent tester (a model), on real processes.

**How it showed.** Values were taken, and their pool then moved to another group. Writes that used them got `REVOKED` from 1.5 s after the take. No value was doubled.

**Cause.** The sweeper tells a token's age by the counter that its own group had ten seconds ago. The tokens of a group with a lower counter looked old at once.

**Fix.** It also remembers the fleet's map of that time, and frees no pool's value whose hash slot has arrived since.

**Cost.** After a move, an unused value is freed up to ten seconds later.

**Test.** `TestTheGraceBeginsAgainForAHashSlotThatArrives`.
