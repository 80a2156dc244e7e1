# A lone leader turned new programs away

**Found by** an independent tester of fixes (a model).

**How it showed.** With four followers down, a new stock client got `CLUSTERDOWN` in place of a map for 2 s in every 5, though the other groups served.

**Cause.** The leader could not tell that from [being cut off](a-cut-off-leader-keeps-its-stock-clients.md).

**Fix.** It asks the next group for its own group's route twice a second. While three voters answer, it would hear of a successor, and so sends nobody away. One answer would not do, since voters of many groups share a host. While too few answer, each question goes to a further group. At first it asked only the next, and sent clients away if that was down too.

**Cost.** Ten datagrams a second from such a leader. If every other group is down too, it still cannot tell, and sends clients away in spells. So it does while it passes over more than about three that are down.

**Test.** `TestALoneLeaderThatAnotherGroupAnswersSendsNobodyAway`, `TestAVoterIsInTouchWhileMostOfTheNextGroupAnswer`, `TestAVoterAsksEachOtherGroupUntilOneAnswers`.

**An attempt to prove that what stays cannot be fixed.** In one run a leader is cut off from every other voter of the fleet, which serve. In the other those are all down, and return later. The leader hears nothing in both.
A stock client leaves a voter only if it is sent away, so in the first it must be. In the second that sends away a program which has no other voter to ask. So some client is badly served in one run, and the spells share that between the two. The proof does not cover phpredis in a fleet of one group, which could be redirected as in larger fleets, and would then get failed connections in place of `CLUSTERDOWN` in an outage.

**A second reader (a model) found that it covers only a part, so the bug stays open.** A leader that hears nothing at all cannot tell the runs apart. But it also sends clients away while it passes over groups that are down, though another would answer, and phpredis is left out.
Nor does the proof name a promise that the second run breaks: with every other voter down, that program could have been served nothing.
