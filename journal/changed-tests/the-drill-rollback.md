# The drill `rollback`

Its scene "an honest restart while the holders are frozen" [expected the wrong state](../bugs/rollback-drill-counts-on-frozen-voters.md) if three voters had restarted on other machines. It now requires a latch there, brings those voters back, and then requires all that it did before. Its seeds, placements, load and limits are the same.

A second reader found the old expectation wrong, since no voter can tell three silent addresses from three that are paused. But the new scene no longer required voters that had left to rejoin by themselves at the thaw, as the old one did.
That is restored: the scene now requires the latch and that rejoining, and then freezes the holders again, restarts the group in place, and requires all the rest.

A third reader compared that scene with the one at `5f72bf2`, by reading, and found it as strict. If fewer than three voters leave, its steps are the same. Otherwise only the expected state differs, and rightly, since promise 5 requires the latch.
The ban on serving and the unaided rejoining still apply to the voters that left, and the wait for the holders is then required in a second freeze. No limit, load or seed has changed.
