# A move to an unknown host in three zones

`TestALeaderThatHasNotReadOfAMoveWaitsForAFarVoter` had the case "or may": the only voter of a third zone is at an unknown host, and the leader waits for both other zones.
That wait [broke the promise](../bugs/voters-at-unknown-hosts-let-one-crash-stop-a-group.md) that a group survives any two crashes, so the case is gone. The test is weaker by it.
Its layout is now that of `TestOpenBugALeaderInThreeZonesMissesAMoveToAHostThatItHasNotReadOf`. The other six cases are unchanged.

**A second reader** (a model) finds this account true, and **the test not as strict as it was.** The case was not wrong: it guarded against lost writes, and that loss is an open bug again. So this is a trade between two promises, and no repair of a test.
The other six cases are unchanged. With the old rule, the new test of any two crashes fails, and the open bug does not show, so both test what they say.
The reader accepts the trade narrowly, although it goes against refusing when in doubt. The outage was new since release 7, and took only `serve --host` and one crash. The loss was in release 7, and takes a move that gives a zone its third voter, a leader whose file lacks even the host, and then that zone's cut and loss.
The exception is for every group whose homes give no zone a majority, so also for four zones or five. The reader ran no real processes.
