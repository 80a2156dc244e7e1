# In the proxy, a dead group stalled searches of healthy groups

**Found by** an independent tester of clients' records under faults (a model).

**How it showed.** One group was down, and a program kept hanging up on its writes. On other connections, `SESSION.DESCRIBE`, `LOOKUP.KEYS` and a search of one hash tag got no reply from a healthy group in 60 s.

**Cause.** Those are listings, and each listing waited for the abandoned commands of all hash slots in turn, even those that were abandoned later.

**Fix.** A listing waits for those that its own hash slots have when it begins. So that `LOOKUP.KEYS` still follows an abandoned `LOOKUP.RESERVE`, that write now counts for its value's hash slot as well as its key's.

**Cost.** One connection's reservations of one value go one at a time.

**Test.** `proxy.TestAReadOfOneHashSlotWaitsOnlyForItsOwnOrphans`.
