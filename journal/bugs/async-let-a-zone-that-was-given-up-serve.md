# `second_site = "async"` let a zone that was given up serve old data

**Found by** an independent tester (a model), at `7f459d6c`.

**How it showed.** The second zone was cut off and given up. It had `"async"` in its files from before the cut, or fetched that later. One data host of the first zone booted on an old snapshot before the rest. The group then served an overwritten value, and confirmed a write.

**Cause.** An async file has no crossing, so `RollCallPlaces` named no first zone, and the old witness did not count its voters there. But the setting moves no voter, and a zone can be given up before it or after it.

**Fix.** `RollCallPlaces` ignores the setting.

**Cost.** In an async fleet of two zones too, a group that has lost its majority does not restart by itself while its witness hears too few voters in the first zone. That concerns only a witness with three or more voters in the second.

**Test.** `TestAsyncChangesNoRuleOfARollCall`, with a mutant.
