# Sessions expired while their group refused writes for want of marks

**Found by** a second reader, who was trying to break someone else's fix.

**How it showed.** A second reader reran the case of [a consumer beside a group that is down](frozen-hash-slot-stops-events-and-listings.md), and met [the new refusal of writes](unmarked-writes-lost-without-bound.md).
In the simulator, a session with a minute to live was gone after five minutes in which nobody could have touched it. By reading, a running consumer would also have counted as inactive, and so missed events in a mass expiry.

**Cause.** Log time went on, though touches and acknowledgements were refused.

**Fix.** The leader holds log time meanwhile, as it does while a restore has the group closed.

**Cost.** Sessions expire later by as long as writes were refused, as they do after a loss of the quorum. Each change of leader meanwhile can still add up to ten seconds of log time.

**Test.** `sim.TestNoSessionRunsOutOfTimeWhileWritesAreRefusedForWantOfMarks`

**Since then** witnesses have replaced marks, and the test is `TestNoSessionRunsOutOfTimeWhileWritesAreRefusedForWantOfReceipts`.
