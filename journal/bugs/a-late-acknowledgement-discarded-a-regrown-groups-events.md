# A late acknowledgement discarded a regrown group's events

**Found by** an independent tester (a model) of the change that lets a page be acknowledged across a move.

**How it showed.** A consumer was paused with a page. Its group was retired, its disks were deleted, and a grow founded it again. The late `EXPIRED.ACK` got `OK`, and 50 of 80 new expiries were never delivered, with `missed` at 0.

**Cause.** The anchor of a group that has never moved was accepted for any acknowledgement, and a group on empty disks numbers its expiries from the start.

**Fix.** That anchor is treated as the others are: across a move, it counts only at a leader that has served a read with it.

**Cost.** If the leader changes during such a move, the page comes again.

**Test.** `TestAPageThatThisVoterDidNotGiveIsNotAcknowledgedAcrossAMove`.
