# A write was applied twice after its client's machine was suspended

**Found by** the outside review of `6876a3c`.

**How it showed.** With the Go client's monotonic clock made to miss 40 s, and a window of 30 s, one `INCR` returned 2. The proxy uses the same client.

**Cause.** That clock was the only measure of a call's age, and each new connection derived a fresh deadline from it.

**Fix.** A write is also aged by what the wall clock has gained on the monotonic one. A paused virtual machine may stop both, so the client also asks each voter for its log time (`CLIENT LOGTIME`),
and ages a write that is in doubt by what that has gained. The voters' wall clocks were not used, since a failover between two that differ would then end writes.
A suspended voter is [another entry](old-attempt-reaches-a-returning-leader.md).

**Cost.** One more command on each new connection, [and every 5 s while it carries writes](a-stale-log-time-misjudges-a-writes-age.md), and a reading of the wall clock for each write, which was not timed. A wall clock that jumps ahead can end the writes in progress early.
If every clock of the client stops, log time helps only with upgraded voters, and only if the client reaches the write's old group before it learns that the hash slot has moved.

**Test.** `client.TestAWriteIsNotRepeatedAfterASuspend`. No machine was really suspended.

**A second reader** read the change and found no gap. The original case no longer shows.
