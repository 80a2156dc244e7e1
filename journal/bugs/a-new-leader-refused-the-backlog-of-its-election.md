# A new leader refused the backlog of its election

**Found by** reading, after an independent tester (a model) had left 90,706 refusals at full size unexplained. **That it caused those is likely, and not shown.**

**How it showed.** A group handed over to a voter that had never led. It refused about a twentieth of its calls for the 20 s that this voter led, with two cores idle.
Its writes took 23 ms, and under its predecessor, which refused none, 24.

**Cause.** A leader excuses a backlog by the pause that it has seen, or by the input by which it has fallen short of its usual rate. A new leader has seen neither, so half a second of catching up made it overloaded.
It also has no usual queue to keep. So it steers to twice the time with no queue plus 10 ms, which may be just less than the load needs. It then always lacks a little room, and learns what is usual only when it has some.
On a fake clock, at four fifths of its capacity, a gap of 350 ms had 1,702 calls refused. The lasting part needs rounds with a fixed cost, which that model lacks.

**Fix.** A leader is not overloaded in its first two seconds. None was then refused.

**Cost.** A storm that meets an election is shed up to two seconds later. Emergency calls [pass the backlog meanwhile](emergency-calls-waited-behind-a-backlog.md).

**Not built:** putting checkpoints off while a group has no voter to spare. The same tester saw failures beside checkpoints after a zone's loss, but that loss had come amid one.
The bound on disk use allows a delay of only a quarter of an interval, and a zone stays away for longer. The three that are left would then lose their spacing.

**Tests.** `frontend.TestANewLeaderWorksOffTheBacklogOfItsElection`, `frontend.TestAnElectionDoesNotExcuseAStormForLong`.
