# A leader whose client port is closed keeps the lead

**Open.**

**Found by** an independent tester (a model).

**How it showed.** A firewall dropped new connections to the leader's client port, and left its peer port open. In six runs of eight no new client could write for 45 s, even through the proxy, and `status` passed every check. With all three ports closed it handed over in 15 s.

**Cause,** from reading. `Transport.atName` dials only `PeerAddr`.

**Fix to try.** Dial the client port too. A firewall may rightly keep voters from that port, so a leader should hand over only to a voter whose client port does answer them.

**Test.** `TestOpenBugOfEachScript` runs [its script](../../test/openbugs/testdata/firewall/a-leader-whose-client-port-is-closed-keeps-the-lead.py).
