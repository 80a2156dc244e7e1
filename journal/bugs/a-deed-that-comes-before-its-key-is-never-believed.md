# A voter that hears a deed before it has the operator's key never believes it

**Found by** the outside review of `6876a3c`.

**How it showed.** A new operator's key reached one group three seconds after that operator's move. Those voters named the old owner in `CLUSTER SLOTS` for as long as they were watched.

**Cause.** The route was stored as unproven, and was judged again only when a newer one came.

**Fix.** When the operators' keys change, the unproven routes are checked again.

**Cost.** A comparison of the keys, at most once a second.

**Test.** `TestADeedThatCameBeforeItsKeyIsBelievedOnceThatArrives`.

**A second reader** read the fix and ran the original case again, which no longer shows the bug.
