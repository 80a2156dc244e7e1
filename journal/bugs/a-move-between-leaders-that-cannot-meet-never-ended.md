# A move between leaders that cannot reach each other never ended

**Found by** an independent tester (a model), on real processes.

**How it showed.** Two hosts had lost only the path between them, and each led a group. `status` was healthy. A move froze its hash slot, which stayed unserved for the 90 s of the run.

**Cause.** The source's leader tried each of the target's members, but followed every redirect to the same leader.

**Fix.** After six failed attempts, every other one goes through one of the source's own followers, and the rest of the parcel follows the way that worked.
The follower passes a batch on only if its leader vouches for it, and vouches for it in turn. So the target still takes a batch only from a seated voter of the source, and needs no new build.

**Options.** To try the path before the freeze does not help if it fails afterwards. To hand the lead over sends a large parcel again from its start, and the preferred voter takes the lead back.

**Cost.** The six attempts take about ten seconds. Each later order of a resize makes one, which takes a second. In a long outage of the target, half of the attempts take one more hop.

**Test.** `TestAMoveEndsThoughItsTwoLeadersCannotReachEachOther`.
