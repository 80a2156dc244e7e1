# A long load slowed the claims after it

**Found by** timing restarts of a large voter. [An earlier entry](../a-voters-return.md#what-is-left) had left this gap unexplained.

**How it showed.** From "claiming the slot" to the leader's admission took 1.005 and 1.009 s, where a small voter takes a tenth of that.

**Cause.** A claimant repeats its claim after a quarter of the time for which it has gone unanswered, up to a second. That time included loading its log, before which it had sent nothing.
So whenever the first claim had no effect, the next came a second later. Why the first has none after a long load was not traced. A guess is that it goes on a link which the leader has given up meanwhile.

**Fix.** The time counts from the end of the load. The gap was then 0.1 to 0.2 s or less, in six restarts.

**Cost.** After a power cut, large voters claim more often for their first four seconds, as small ones always have.

**Test.** `TestALongLoadDoesNotSlowTheClaimsThatFollowIt`.
