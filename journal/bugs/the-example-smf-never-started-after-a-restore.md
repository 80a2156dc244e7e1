# The example SMF never started after a restore

**Found by** an independent tester of the Go client (a model).

**How it showed.** Every new instance exited with "events were missed".

**Cause.** Two of its consumers had no `Missed`, so the gap was never acknowledged.

**Fix.** After a gap in leases' events it takes over from each owner that has no lease. A gap in expiries is logged. Values that it cannot decode are logged and skipped, since one would stop every instance in the same way.

**Cost.** The user plane keeps a session whose expiry was missed.

**Test.** `smf.TestAnInstanceTakesOverFromThoseThatEndedBeforeARestore`.
