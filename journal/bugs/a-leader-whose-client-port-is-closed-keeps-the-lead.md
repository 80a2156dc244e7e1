# A leader whose client port is closed keeps the lead

**Found by** an independent tester (a model).

**How it showed.** A firewall dropped new connections to the leader's client port, and left its peer port open. In six runs of eight no new client could write for 45 s, even through the proxy, and `status` passed every check. With all three ports closed it handed over in 15 s.

**Cause.** A check of a name dialled only the peer port.

**Fix.** It then connects to the client port too, except in a witness or on loopback. A firewall may rightly keep voters from those ports, so a closed one counts only if it is the only one. A follower that finds its leader's closed therefore checks the others'.
Such a voter is then unreachable, [like one that takes no connection at all](a-leader-that-took-no-new-connections-kept-the-lead.md), and the leader's status names it, which fails the check `voters`. On real processes the tester's script then passed, with a handover because "clients cannot reach it".

"Closed while some other is open" was rejected. Behind a firewall between zones every leader looks so to the other zones, and the lead would circle for ever.

**Cost.** One more TCP connection for each check, which shows in the voters' counts of connections. Where the ports are closed on purpose, each follower checks four voters in place of one.

**What stays.** Two closed ports in one group look like such a firewall, and a port that is closed only to clients looks open. `status` passes until the checks have found it, which takes about 15 s.

**Tests.** `TestALeaderWhoseClientPortIsClosedGivesUpTheLeadAndIsNotGivenItBack`, `TestAFirewallThatKeepsVotersFromSeveralClientPortsMovesNoLeader`, `TestLocateTriesTheClientPortToo` and `TestAVoterWhoseClientPortIsClosedFailsTheCheckOfVoters`.
