# A stalled voter said that it served

**Found by** a tester (a model). `status` said that a group was serving 25 s into an outage of full disks.

**Cause,** from reading. A stalled voter answers from its last view, and only a request for its status took a view. A voter whose disk is full stalls again and again, each time for less than the ten seconds that count as hung. So it repeated what it had said before the outage.
With 36 MB of sessions on full disks the stalls were too short, and it did not show.

**Fix.** A voter also takes a view whenever it gains or loses a leader, or the lead.

**Cost.** Two comparisons in each turn.

**Test.** `TestAVoterThatStallsAfterItHasLostItsLeaderDoesNotSayThatItServes`.
