# A leader that one client cannot reach

## The problem

In [a run with faults](scale-faults.md), the links from some machines to one client stayed down after a partition. Leadership returned to those machines, and 36,512 of
that client's calls failed, while every voter was healthy. A user would like those calls to be served. A user also expects that no client can cause elections for everyone else.

## The options

None of the first three was built.

| option | what is wrong with it |
|---|---|
| The client complains to a follower, and the leader hands over | Any client with a password, or with a broken network card, could cause elections in every group. A limit on their rate bounds the harm but not the unfairness: nobody knows whether other clients can reach the next leader. With two clients on two sides of a fault, leadership would pass to and fro |
| A leader hands over when its clients are fewer than its predecessor's | A client that has stopped looks the same as one that is cut off, and one client among twenty is within the normal change of load |
| A follower relays the client's calls | This serves the client and moves nothing, so it is the one to build if the need is shown. But a follower that froze could deliver a write after its `ID` had been forgotten, so writes would need a deadline in log time. Order, shares, permissions and positions would all have to cross the extra hop. That is a second path for every write |
| **Say what is wrong, and leave it to the operator** | chosen. The client's calls to that group fail until someone acts |

The fault is in the network, and only its operator can tell which clients matter. What the client can know is that a follower has just held its question for 200 ms without hearing of another leader,
so its error now says that, with the leader's address. Before, it said only that no answer came in time, which is also what it says in an election.
[The runbook](../docs/runbook.md#one-client-cannot-reach-a-leader) has the remedy, and `client.TestAClientThatAloneCannotReachALeaderSaysSo` follows it.

A leader whose *name* does not lead to it is another matter. Its followers can see that for themselves, and it [does hand over](identity.md).
