# How the Go client finds a new leader
<!-- topic: the Go client -->

An outside trial of 47451f2 found that the client waited 3 s for a frozen leader. The private driver that `muster bench` then used did better by polling. [The rewritten client](go-client.md) asks once, and waits.

Figures are from 32-vCPU AMD EPYC virtual machines that ran nothing else, with the client's process kept to four cores. Those marked *busy* are from a crowded Xeon.

A late call makes the client ask one follower `SESSION.LEADER … UNLESS … WAIT`, which the follower answers when it learns of another leader.
The driver polled all five voters every 10 ms. In six failovers (*busy*) the client turned to the new leader 1 to 3 ms after its election, and
had a TLS connection to it 2 to 7 ms later. In the 18 on the quiet machine, the first write was answered 6 to 20 ms after the election, which
includes the new leader's first commits. The rest of a gap is the election.

What had to be avoided:

- **Relaying writes through the follower.** It could freeze, and deliver one after its ID had been forgotten. For the same reason a connection is reset
  and not just closed, so that the kernel drops what it has not sent, and no attempt stays in flight beyond the window for IDs.
- **Two copies of a call in flight.** "Not applied" from one would say nothing of the other. The old connection is reset first, and its calls count as unknown.
  After `MOVED` it is drained instead, which keeps their outcomes certain.
- **A follower that failed with its leader**, as in a zone's outage. It must answer a plain question within 30 ms, or a second one is tried.
- **A follower that is behind.** A working connection is given up only for a later term.
- **Parking the question at another group's voter**, which hears only by gossip. Those are asked only where the followers are.

`group.connect` is the one place where the client begins to use a connection for a group.
`target.TestErrorsStayTrueWhileLeadersAreCutOff` runs the oracle against the client's errors, with deadlines shorter than a failover.
