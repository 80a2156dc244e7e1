# Verdicts that came one by one shut a client out

**Found by** an independent tester of the clients and connectors (a model).

**How it showed.** After a restart that lost nothing, a Go client that had written 20,000 sessions got no answer from that group in two minutes, with deadlines of 1 s. A gateway stayed down too, and a shrink made calls miss their deadlines.

**Cause.** [An earlier fix](a-position-was-given-without-a-receipt.md) made each verdict take a round, and a voter read nothing more from a connection until it had one. The client needs one for each hash slot, and asks for 256 at a time. A caller that gave up left those in flight, so the next one's waited behind them.

**Fix.** An unordered connection may await 256 verdicts, which share a round. They count toward its memory.

**Not chosen.** The client could ask for the present position only once. But that stands only for the hash slots that the group served at the time, and released clients would still be shut out.

**Cost.** A third of the keyspace still takes at least 22 rounds.

**Test.** `TestTheGoClientsVerdictsShareRounds`.
