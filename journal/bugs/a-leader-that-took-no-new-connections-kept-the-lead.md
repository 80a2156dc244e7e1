# A leader that took no new connections kept the lead

**Found by** an independent tester (a model), in two ways.

**How it showed.** An heir started behind a firewall that had never admitted its ports. It dialled out, was seated, and was handed the lead, since its slot was preferred. No client could then reach its group.
A leader whose host lost packets of over 1,400 bytes kept the lead too, or was handed it back. Its heartbeats passed, and no TLS handshake with it did.

**Cause.** A name that led to the bound address passed its check with no connection at all. And silence never counted against a voter, since it may only be down.

**Fix.** Every check makes a TLS connection, whose handshake takes full packets each way. A voter that fails every check for five seconds is unreachable. Two failures were tried first, and made leadership move in the scenario where all five are short of CPU. A follower checks only a leader that it hears.
A leader of which two followers say so hands over, and is not preferred for a minute. No leader hands over to a preferred voter until a fresh check has reached it.
At first a leader handed over only to a voter that its own checks had reached. With large packets lost those fail too, and one run of the tester's script stayed down. A voter that is only silent will now do.

The check is of the peer port. The client port [came later](a-leader-whose-client-port-is-closed-keeps-the-lead.md).

**Cost.** About five handshakes in ten seconds for each group. A leader's name is now looked up every 10 s, where it was every 40 once it had passed six checks.

**Tests.** `TestAnHeirBehindAClosedPortIsNotGivenTheLead`, `TestALeaderThatTakesNoNewConnectionsGivesUpTheLeadAndIsNotGivenItBack`, `TestALeaderWhoseOwnChecksFailTooGivesUpTheLead`, `TestFollowersThatWereCutOffDoNotUnseatTheirLeader`, and `TestLocateDialsEvenANameThatLeadsToTheBoundAddress`.
