# News of a recovery with a forged era makes a later snapshot unloadable

**How it showed.** A reader saw that a move's source may claim a recovery of any valid era. In a unit test, a store was told of the greatest, and then closed to aliases. Its snapshot could not be loaded.

**Cause.** A new recovery is numbered above the last known one, and that number was past the limit.

**Fix.** The number stops at the limit, and the new recovery replaces whatever was known of that group, so the group is still closed.

**Cost.** After such a forgery the group's recoveries share one number, so news of an earlier repair could open it early.

**Test.** `session.TestAGroupIsClosedAndCanBeLoadedAfterNewsOfTheGreatestEra`, which fails without the fix.

**A second reader** found a twin that needs no thief. A serving group's recovery was numbered by the operator's clock or the term. If an earlier one had a greater number, from a clock that was ahead, the group ignored the news, and answered look-ups during the repair.
The status now has `last_recovery`, and the command goes above it (`admin.TestAServingGroupsRecoveryOutranksAnEarlierOneFromAFastClock`, which fails without that; it was not run with real voters).

**A third reader** showed that a parcel did not close a target which knew a greater number than its rolled-back source did. What a source says of its own recovery now closes the target in any case
(`session.TestAParcelClosesATargetThatKnowsAGreaterNumberThanItsSource`, which fails without that). A parcel that was assembled before two recoveries of its source, and arrives after their repair, costs one more repair.

A forged number at the limit also kept a serving group from being closed, since news had to outrank what the group knew. An operator's news with a number that no clock gives now closes the group in any case.
A late repeat of such news costs one more repair. `admin.TestAServingGroupIsClosedToAliasesDespiteAForgedNumber` showed the bug, and now passes. It was not run with real voters.
