# A lone leader turned new programs away

**Found by** an independent tester of fixes (a model).

**How it showed.** With four followers down, a new stock client got `CLUSTERDOWN` in place of a map for 2 s in every 5, though the other groups served.

**Cause.** The leader could not tell that from [being cut off](a-cut-off-leader-keeps-its-stock-clients.md).

**Fix.** It asks the next group for its own group's route twice a second. While three voters answer, it would hear of a successor, and so sends nobody away. One answer would not do, since voters of many groups share a host.

**Cost.** Ten datagrams a second from such a leader. If the next group is down too, it still cannot tell, and sends clients away in spells.

**Test.** `TestALoneLeaderThatAnotherGroupAnswersSendsNobodyAway`, `TestAVoterIsInTouchWhileMostOfTheNextGroupAnswer`.
