# A program started before its proxy listened

**Found by** an independent tester of assumptions about Linux and systemd (a model).

**How it showed.** A host booted before the fleet. Its program got "Connection refused" until systemd gave up on it, and stayed failed after the proxy was up.

**Cause.** The proxy exited if no voter answered. That ends its start job, which releases the units that wait for it, whatever `Restart=` says.

**Fix.** A proxy or gateway that is to tell systemd when it is ready waits for the fleet, and the unit has no timeout for that. In a terminal it still fails at once, which shows a wrong address sooner.

**Cost.** `systemctl start`, and the end of that host's boot, wait for the fleet.

**Test.** `programs.TestAProxyInItsUnitWaitsForTheFleet`.
