# TLS clients keep a small group down after a failover

**Found by** an independent tester (a model). **It is only partly fixed.**

**How it showed.** Two groups on two cores had 1,500 Go clients. After one leader was killed, three quarters of all calls failed for as long as the load lasted, and the clients dialled 1,700 times a second.

**Cause.** There are two loops.

1. A leader that is swamped by handshakes looks cut off, so each client took a detour through a follower. That costs the leader two more handshakes, and cancels the one that was under way. In a collapse, detours were about a third of all dials.
2. A leader that is swamped falls silent, or seems slower than its followers. Another is elected, and every client needs a new handshake.

**Fix,** of the first. A direct connection that has been accepted gets two seconds before a detour, where it had 150 ms. After a detour that runs out of time, the next waits for as long as the outage has lasted. And detours draw on the process's budget for dials. They were then under a tenth of the dials.

The tester's script passed with the old client too, on the machine that we had. So these are single runs of harder forms of it, on crowded cores.

| | before | after |
|---|---|---|
| two cores, 3,200 clients | 14 to 15% of calls failed for four seconds | none failed |
| one core for all twenty processes, 2,000 clients | 80 to 97% failed throughout, even before the kill | none failed until about the kill. Then 78 to 88% did, and 24 to 78% in a second run, to the end |

**What is left** is the second loop. The last of those runs had seven changes of leader in 21 s: five elections, the kill's among them, and two handovers to a voter that seemed quicker.
A leader could refrain from such a handover while it has a queue of handshakes, or limit their share of its processors. Neither was built.

**What was rejected.** Never taking a detour after a connection has been accepted: a proxy in front of the client accepts every connection.

**Cost.** Behind such a proxy, a client that is cut off from its leader waits two seconds longer.

**Tests.** `client.TestALeaderThatAcceptsAConnectionHasLongerBeforeADetour`. The tester's script stays among the open bugs.
