# A move to an unknown host in three zones

`TestALeaderThatHasNotReadOfAMoveWaitsForAFarVoter` had the case "or may": the only voter of a third zone is at an unknown host, and the leader waits for both other zones.
That wait [broke the promise](../bugs/voters-at-unknown-hosts-let-one-crash-stop-a-group.md) that a group survives any two crashes, so the case is gone. The test is weaker by it.
Its layout is now that of `TestOpenBugALeaderInThreeZonesMissesAMoveToAHostThatItHasNotReadOf`. The other six cases are unchanged.
