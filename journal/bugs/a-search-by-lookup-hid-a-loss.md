# A search by lookup hid a loss

**Found by** an independent tester of the Go client (a model).

**How it showed.** A client wrote two sessions with one lookup, and one of their groups lost its disks. `Find` gave one session and no error.

**Cause.** It looked for losses only if it found nothing.

**Fix.** Every search by lookup does.

**Not chosen.** Doing so before each write that takes an alias, which can also show that a session has gone. Every group's creates would then wait for one that is down. The loss is reported by the next call to its group, or the next look-up that needs it.

**Cost.** Such a search waits up to two seconds, once in 90 s, for any group that is down and has the client's writes.

**Test.** `client.TestASearchByLookupThatFindsASessionReportsTheLossOfAnother`.
