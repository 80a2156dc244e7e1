# In the proxy, `SESSION.DESCRIBE` failed behind a dead group's write

**Found by** an independent tester of the clients and connectors (a model).

**How it showed.** It got `ERR not applied`, though its own group served.

**Cause.** A listing spent its time waiting for the commands before it.

**Fix.** A listing of one hash slot has its group probed, and gets a new timeout, as other commands do.

**Cost.** One probe.

**Test.** `TestAListingOfAHealthyHashSlotIsServedBehindAWriteThatTimedOut`.
