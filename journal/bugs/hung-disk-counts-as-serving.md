# A voter whose disk hangs counts as serving, and can keep its group down

**Found by** the outside review of `6876a3c`.

**How it showed.** With one hung disk and two restarts no write was saved again, while `status` said that the group served and `recover` was refused. With three hung disks `status --wait` passed, and with two `restart` took a third voter.

**Cause.** The hung voter answered heartbeats, so Raft kept a leader that could commit nothing. Once it had been sent a snapshot it answered every survey "busy". Nothing looked at what a voter had stored.

**Fix.** A voter whose write, or whose whole loop, has been waiting for ten seconds reports `waiting` and is not ready. It answers no survey. A leader that comes no nearer to a commit for that long ignores heartbeats, and Raft ends its term.
Having the follower stop its heartbeats was rejected: the leader would drop the log that a slow follower needs after its snapshot.

**Cost.** A hang goes unreported for ten seconds, or longer on a disk that was slow before. A voter that takes longer than that to store a snapshot is not ready meanwhile. A quorum that suddenly takes longer than that to store an entry costs an election for each doubling.

**Tests.** `sim.TestAGroupRestartsBesideAVoterWhoseDiskHangs`, `sim.TestAVoterWhoseDiskHangsIsNotServing`, `sim.TestALeaderThatKeepsSteppingDownGivesItsQuorumLonger`, `server.TestAVoterThatHasLongBeenStalledIsNotServing`.

**A second reader** saw the test of the server fail without its fix, and tried voters that take 40 s to store a snapshot. Nobody asked for a `recover`, and the group came back
(`sim.TestVotersThatAreSlowToStoreAFoundingCallForNoOperator`, `sim.TestTheThirdVoterMayBeSlowToStoreItsSnapshot`). One [false hang](log-outruns-its-checkpoint.md) was found and fixed.
