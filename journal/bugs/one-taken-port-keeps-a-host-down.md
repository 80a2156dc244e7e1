# One taken port kept a whole host down

**Found by** an independent tester of faults in the field (a model).

**How it showed.** After a power cut another program had one data voter's port. `muster up` exited at every start, so the host's witnesses never ran, and no group restarted.

**Cause.** `up` took any port in use as a sign that it was running already.

**Fix.** On a host it refuses only if every voter has a port in use. Otherwise just that voter waits.

**Cost.** A second `up` on a host is not refused while one of the first's voters is down. Ports still keep a voter from running twice.

**Test.** `TestATakenPortHoldsBackOnlyItsOwnVoter`.
