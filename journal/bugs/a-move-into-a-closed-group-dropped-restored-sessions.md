# A move into a closed group dropped restored sessions

**Found by** an independent tester (a model).

**How it showed.** One operator's shrink was repeating an order while another restored the fleet. The source was opened, and the target's leader froze before it could be. `restore` then said "Restored 400 sessions", and 200 were gone.

**Cause.** A closed group takes parcels and discards their sessions, so that moves from before the restore can end. It did the same with a parcel from a source that had been restored and opened, and that source then dropped the only copy.

**Fix.** Every earlier move has ended before the loading begins. So a closed group that has its floor refuses parcels, and the source keeps them until it is open. A move's command also holds back its order while the target is closed.
A tester of that (a model) had the closed target be down, so that the move froze, and the restore could not be resumed. In a fleet that has been restored, the order now waits for a target with no leader too.

**Cost.** If the order slips through and the restore's command dies too, the restore needs a new plan, which says what it would lose.

**Test.** `TestAGroupThatIsBeingRestoredTakesNoParcelOnceItsLoadingHasBegun` and `TestNoOrderIsRepeatedWhileItsTargetMayBeClosed`.
