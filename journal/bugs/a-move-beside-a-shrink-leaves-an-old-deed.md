# A move beside a shrink left routes to the retired group

**Found by** an independent tester of resizes (a model).

**How it showed.** A slow move ran through a shrink, and was then stopped. `status` was healthy, but after a restart 47 of 300 keys were redirected to a closed port.

**Cause.** Each order's deed came from the map at the move's start, and replaced the target's.

**Fix.** From level 6 a target keeps its deed if the new one would drop something that it serves. What that move brought is still redirected by its source, and a shrink renews all deeds. `status` fails `routes` while a deed is short, and names `move --finish`.

**Cost.** A leader checks one signature for each status.

**Test.** `TestAMoveFromAnOldMapTakesNothingOutOfItsTargetsDeed` and `TestTheMapOutlivesARestartARecoveryAndANewOperatorKey`.
