# A read did not always keep its consumer active for a minute

**Found by** the outside review of `6876a3c`.

**How it showed.** A consumer that read inside `MULTI` missed events in a mass expiry. So did one that had read 53 s earlier in an idle group.

**Cause.** The front end looked at the kind of `EXEC`, and not at that of the queued command. And a read is judged by log time, which in an idle group is up to ten seconds old.

**Fix.** Each result is noted for the command to which it belongs. An acknowledgement keeps a consumer active for 90 s, and a read renews that when less than 70 s are left.

**Cost.** A consumer that has gone holds events beyond 64 MiB for ten seconds longer.

**A second reader** read the change and reran the case that first showed the bug, and found no fault.

**Test.** `frontend.TestEveryKindOfReadKeepsItsConsumerActiveForAMinute`
