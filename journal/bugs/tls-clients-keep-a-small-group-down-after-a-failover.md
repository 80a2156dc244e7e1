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

**Fix,** of the second. A leader counts its TLS clients, with those in a handshake. If its machine is saturated, and their handshakes would take a successor over a second there, three things change.
It does not ask its followers to be quick to suspect it. It does not return to the preferred voter. And it leaves for speed only to a machine that is not saturated, or because of a very slow disk.

These runs had one core for all twenty processes, and 2,000 clients. Other programs used that core too.

| calls that failed from 20 to 35 s after the kill | before | after |
|---|---|---|
| first pair | 44%, with 17 changes of leader under load | none, with only the kill's |
| second pair, beside a test suite that came and went | none | 16%, in a spell of 10 s that began 23 s after the kill |

So the gain is likely, and not proved. The second pair's logs were not kept. The tester's own form of the script passed before this change.

**What is left.** In the 10 s after a change of leader, up to 47% still fail. The handshakes need about two seconds of a core, of which the new leader gets a small share.
Limiting the handshakes' share of the processors was not built. They are already computed one at a time, so that would only lengthen those 10 s.

**What was rejected.** Never taking a detour after a connection has been accepted: a proxy in front of the client accepts every connection.

**Cost.** Behind such a proxy, a client that is cut off from its leader waits two seconds longer. A leader that falls silent in that state is replaced after 450 ms, where it took up to 140.

**Tests.** `client.TestALeaderThatAcceptsAConnectionHasLongerBeforeADetour`. `sim.TestALeaderOfManyTLSClientsOnFullMachinesIsSlowToLeave` has the second loop. The tester's script stays among the open bugs.
