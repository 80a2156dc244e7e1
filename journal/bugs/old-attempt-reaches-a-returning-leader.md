# A leader that was cut off applied a stock client's old attempt

**Found by** the outside review of `6876a3c`.

**How it showed.** A leader was cut off for longer than the window of IDs. A client repeated its write at the new leader, while its kernel went on sending the first attempt.
The old leader came back, was given leadership, and applied it. By reading, a voter that was suspended would do the same even to a client with `CLIENT DEADLINE`, since the deadline is on the voter's clock.

**Cause.** A voter kept a silent connection for 210 s, and nothing told it that its connections could hold old attempts.

**Fix.** There are two rules. The voter's kernel ends a client's connection that has been dead for two fifths of an attempt's lifetime, which covers a cut of the client alone.
And a voter on whose clock log time has gained 15 s has been away, so it reads no more from any connection that it had. That needs no timer to have run.

Closing every older connection at each election would have slowed every failover for stock clients.

**Cost.** A client that is out of reach, or reads nothing, for 40 s loses its connection (10 s with the shortest window). An idle connection is probed every 20 s, where the Go client's was every 60 s and others' every 75.
A voter that has lagged by 15 s closes its connections once.

**Tests.** `test.TestAnAttemptDoesNotSurviveALongCutInItsClientsKernel`, `frontend.TestAVoterThatWasAwayReadsNoOldAttempt` and `frontend.TestAVoterThatKeepsUpClosesNoConnection`. No machine was really suspended.

**A second reader** broke the first rule with [several short cuts](a-flapping-link-holds-an-attempt.md). A leader that was frozen for 68 s with an attempt in each of 1,550 connections, most of them not yet accepted, applied none.
With a window of 30 s, idle connections, a waiting consumer, a pipeline of 600,000 commands and a reader of 20 kB a second all kept their connections. A reader of 2 kB a second with 8 MB to read lost its own, since its socket stayed full for over 10 s.
