# Replacing the operator's key strands a frozen move for good

**Found by** the outside review of `6876a3c`.

**How it showed.** A move was frozen while its target was down, and `rotate operator` was run. When the target returned, the hash slots answered `TRYAGAIN` for ever, and `move --finish` timed out.

**Cause.** A parcel keeps the order that froze it, and its target checks that against the present keys. Repeating the order changed nothing.

**Fix.** The source's leader sends a parcel under the latest signature that it has been given. `rotate operator`, `move` and `resize` sign each such parcel again, in its own shape,
if the folder's record has ordered all its hash slots. The record also counts as proof of the parcels that one of its orders joins.
A parcel that only a replaced key proves is never signed on its source's word: the command names it, and `move --finish --trust-keys FILE` is the operator's word for it.

**Cost.** No format changes. The new signature is in the leader's memory only, so if that leader changes before the target is back, the move waits for `move --finish`.

**Tests.** `TestAMoveThatWasFrozenUnderAReplacedKeyFinishes` and `TestAFrozenMoveThatOnlyAReplacedKeyProvesNeedsTheOperatorsWord`.

**A second reader** read the fix and ran the original case again, which no longer shows the bug.
