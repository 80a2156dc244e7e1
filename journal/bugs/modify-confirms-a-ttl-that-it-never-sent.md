# `Modify` confirmed a TTL that it never sent

**Found by** an independent tester of the Go client (a model).

**How it showed.** Just after a create with a TTL of 5 s, a `Modify` that took 3 s set the TTL to 5 s. The session was gone 2 s later.

**Cause.** A TTL was sent only if it differed from the one read, and a quiet group shows the whole TTL for 100 ms.

**Fix.** The function is shown a TTL that is a nanosecond short of the one read, so any that it sets differs. TTLs are rounded up, so adding to it is still exact.

**Not chosen.** Always sending the TTL. Each `Modify` would then postpone the expiry by its own duration.

**Cost.** None.

**Test.** `TestModifySendsATTLThatEqualsTheOneItRead`.
