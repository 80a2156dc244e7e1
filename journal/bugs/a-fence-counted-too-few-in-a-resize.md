# A fence counted too few sessions in a resize

**Found by** a tester's recorder (a model's), in [four storms of six](../runs/alarms-of-the-last-storms.md).

**How it showed.** `FenceOwner` and the proxy's `OWNER.FENCE` handed over all of about 60 sessions, succeeded, and reported 34 to 50.

**Cause.** If a step was repeated, or the client's map changed meanwhile, [a second write checks its anchor](a-lost-fence-goes-unreported-after-a-move.md). When that got `STALE`, the step's reply came back beside the error,
and the reader of replies gives zero for any number beside an error. So the client dropped a count that it had. A build that logged such replies dropped one of 18 in just the fence that then reported 42 of 60.

The first guess was another cause, which is real but which no storm met. A step's reply is lost, a move begins, and the repeat gets `STALE`, since a group checks an anchor before it recalls an ID.

**Fix.** The reply is read apart from the error.
In the second case the count cannot be had. The Go client's manual promises only the sessions that it knows of, and now says when that is not all.
The proxy's reply has no such reservation, so it closes the connection, as it does for any reply whose values were lost.

**Not chosen.** A group could recall the ID under a stale anchor. That changes how writes are applied, and still fails once the anchor's hash slot has left, or the group has been retired.

**Cost.** In that rare case a program of the proxy repeats a fence that was complete, and is told 0.

**Tests.** `client.TestAFenceCountsAStepWhoseAnchorIsThenFoundStale`, `client.TestARawFenceDoesNotVouchForACountThatWasLost`.
