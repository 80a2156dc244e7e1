# A fork that `recover` has settled latches the group again after 32 roll calls

**Found by** the outside review of `6876a3c`.

**How it showed.** One process of a fork's losing side was left running. At the 32nd roll call after the `recover`, the whole group latched on its old report.

**Cause.** A roster knew which eras an operator had written off from the oldest of its 32 foundings, and the operator's had by then been dropped.

**Fix.** When that founding is dropped, the roster keeps its era in a field of its own.

**Cost.** One field in the roster, absent until then. An older build ignores it, and leaves it out of the snapshots that it makes.

**Test.** `TestASettledForkStaysSettledHoweverManyRollCallsFollow`.

**A second reader** reran the case that first showed it and 1,500 more random seeds, and read the fix for twins. None was found.
