# Orders shrank as a group was emptied

**Found by** an audit of a slow shrink.

**Cause.** The command sized each order by the source's memory divided by the hash slots that it still owned. Events and spare memory do not move, so each hash slot seemed to grow as the others left.

**Fix.** What stays behind no longer raises that estimate.

**Test.** `TestTheEventsAndSpareMemoryThatAGroupKeepsDoNotSlowItsEmptying`.
