# A `recover` leaves out the IDs that a fast leader accepted

**Found by** reading how a recovery [chooses its clock](../dated-ids.md#whose-clock-a-recover-uses). It is open.

**How it shows.** A leader and a client share a machine whose clock is ten minutes ahead. A write is saved, and a `recover` then loses it. Its repeat is applied as new, where it should get `TOOLATE`.

**Cause.** The order's horizon ends 5 s after the fastest clock that is within a minute of most voters'. The lost ID was born later than that. So it is, too, if a fast clock has been corrected since, or its machine is gone.

**Why it is open.** Take one run in which a fast leader saved the write and then vanished with every trace of it, and one in which the client is about to make it for the first time, by a right clock, ten minutes after the recovery.
The group has the same state in both, and gets the same bytes. Only something that outlives the disks can tell them apart, as a witness's ceiling on births does. Marks could carry one too, in a new format.
If the fast voter still answers, a second span around its clock would narrow the gap, but an order has room for one.

**Test.** `backups.TestOpenBugARecoverLeavesOutTheIDsThatAFastLeaderAccepted` gives the horizon that the command computes to a real store.
