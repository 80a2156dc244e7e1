# The Go client aged a write in doubt from a log time that it had read only on connecting

**Found by** a developer or a reviewer, during the work on a related bug. No closer record was kept.

**How it showed.** It was found by reading [the fix for suspended clients](suspended-client-writes-twice.md), and then in a unit test. A write in doubt could end in `ErrUnknown` before its 90 s were up.

**Cause.** The client asked for `CLIENT LOGTIME` once on each connection, and from then on assumed that log time kept step with the voter's clock. It does not.
If the voter caught up afterwards, the next connection showed that as a gain, which was taken from the time of every write in doubt.
If the group stalled, log time fell behind, and that hid as long a pause of the client's machine. That second case could have applied a write twice.

**Fix.** The client asks for log time with every new deadline, and ahead of a write if it last asked over 5 s ago. The writes behind that question are aged from its answer.

**Cost.** Two small commands, in the same batch as a write, at most every 5 s on each connection. They take no round, and were not timed.

**It probably does not explain** the [three writes with no outcome](../runs/promises.md#what-was-never-explained) in the audit's automatic fleet. Their group served again 16 s after they were sent, so the false gain would have had to be over 70 s,
and a voter closes its connections once it has caught up by 15 s. That fleet was run for ten minutes on the old code, with the same seed, a fifth of the load and only the faults that kill or pause voters. The largest gain that a client saw was 3 s, and no write that had all its time ended in `ErrUnknown`.

**Test.** `client.TestAWriteIsAgedFromTheLogTimeAtWhichItWasSent` has both cases, and both fail if the client does not ask again.

A second reader read the change for replies that could be matched to the wrong call, and found none.
