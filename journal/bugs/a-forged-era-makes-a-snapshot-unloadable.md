# News of a recovery with a forged era makes a later snapshot unloadable

**Found by** a second reader, who was trying to break someone else's fix.

**How it showed.** A reader saw that a move's source may claim a recovery of any valid era. In a unit test, a store was told of the greatest, and then closed to aliases. Its snapshot could not be loaded.

**Cause.** A new recovery is numbered above the last known one, and that number was past the limit.

**Fix.** The number stops at the limit.

**Cost.** After such a forgery the group's recoveries share one number. That once let news of an earlier repair [reopen the group](a-parcel-reopens-aliases-with-no-repair.md), but the number no longer decides that.

**Test.** `session.TestAGroupIsClosedAndCanBeLoadedAfterNewsOfTheGreatestEra`, which fails without the fix.
