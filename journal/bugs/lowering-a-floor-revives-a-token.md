# Undoing a made-up revocation beside another repair revives a real token

**Found by** a second reader, who was trying to break someone else's fix.

**How it showed.** A second reader found it by reading, and a unit test applied the writes to one store. A token that had been revoked then added its alias, which may have passed to another session.

**Cause.** A group keeps only the greatest revoked token of a hash slot, its floor, so [a made-up one](voter-blocks-other-groups-aliases.md) hides the real tokens that are revoked under it.
`recover --aliases` closed the issuer to aliases, read its counter, and lowered the floor to that. Another folder's repair could reopen the issuer in between, and a token that was then issued and revoked was above the new floor.

**Fix.** The lowering is a compare-and-set that any revocation spoils. The repair replaces the made-up floor by a random number above 2^63, then reads the counter, and then puts that in the random number's place.
At feature level 4, every revocation, parcel or repair that touches so great a floor adds one to it. The last step then does nothing, and the repair begins again.
The lowering could not instead depend on the issuer's being closed, since the floor is in another group.

**Cost.** One more write in each group that has such a floor, and one more look at all floors. The issuer is no longer closed. A thief who goes on revoking holds the repair up until its `--timeout`.

**A second reader** went through late and repeated steps, two repairs at once and a marker in a parcel, by reading. Each only makes a repair begin again.

**Tests.** `session.TestAFloorIsNotLoweredPastATokenThatWasRevokedMeanwhile`, `session.TestBelowLevel4ARevocationLeavesAGreaterFloorAsItIs` and, on real voters but without the race, `TestARepairUndoesTheRevocationOfAMadeUpToken`.
