# A DNS outage stops every write

**Found by** three separate trials of `939c3e24`, one of them on Kubernetes.

**How it showed.** Five seconds after DNS stopped answering, no group saved a write, and every voter reported ready. Stale DNS did the same in a rolling restart.

**Cause.** Marks went to names. The sender forgot an address after five seconds, and dropped the datagram if the look-up failed.

**Fix.** [One resolver that remembers, and routes that correct it](../dns.md).

**Tests.** `TestTheFleetTheGoClientAndStatusOutlastDNS` and `TestWritesGoOnWhenEveryVoterMovesAndDNSNeverLearnsOfIt`.
