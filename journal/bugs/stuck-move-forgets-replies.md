# A move that was stuck applied a repeated write twice

**Found by** the outside review of `6876a3c`.

**How it showed.** `ONCE id INCR` was applied, and its hash slot was then frozen while the target was down for longer than the window of IDs. Every repeat got `TRYAGAIN`, until the first that was served returned 2.

**Cause.** The source's log time ran on, so it forgot the frozen hash slots' replies, and a new leader shipped only what was left.

**Fix.** A parcel has every reply that was remembered at its freeze. One whose time runs out is added to the parcel as it is dropped. The source never unpacks its own parcel, so no result
depends on that, and earlier builds store and send such pieces unchanged. It therefore needs no feature level, and holds when the sender has applied those entries with this build.

**Cost.** A stuck parcel holds 49 bytes for each such reply, which is less than the reply took.

**Test.** `session.TestAMoveThatIsStuckLeavesNoReplyBehind`.

**A second reader** followed every reader of a parcel, and every path by which a reply is dropped, and found no gap. The original case no longer shows.
