# The proxy said `ERR not applied` of a take-over that was half made

**Found by** an independent tester (a model), on real processes.

**How it showed.** While one of two groups was overloaded, `SESSION.TAKEOVER` handed over about 5,000 sessions, and said `ERR not applied`. When the overload ended in time, it listed 18 of 10,000.

**Cause.** The proxy joined "unknown" to the Go client's error, which still matched "overloaded". It makes an overloaded write anew, and the second run knew nothing of the first.

**Fix.** One function, `wasHeldBack`, says whether a write may be made anew, and never says so of an error that is also "unknown". Linked writes use it, and the gateway's outbox has the same rule.
A take-over keeps what all its runs have handed over. It lists them all, or closes the connection.

**Cost.** A fence that meets an overload after some groups now closes its connection, where it was repeated with too low a count. The program repeats it, as the manual says.

**Tests.** `proxy.TestATakeOverThatAnOverloadInterruptsAccountsForAllItsRuns` and `proxy.TestAWriteThatMayHaveBeenAppliedIsNotMadeAnewAfterAnOverload`.
