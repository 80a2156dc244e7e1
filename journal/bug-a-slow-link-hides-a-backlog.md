# A slow link hid the age of a backlog, and a write in it was applied twice

**How it showed.** A second reader tried it against [the rule that dates a backlog](bug-a-stock-clients-relay-holds-an-attempt.md), on real groups with the shortest window, which remember an ID for 60 s.
A write was applied, and its repeat was put behind a megabyte of reads that reached the leader one packet every 100 ms. Under TLS it was applied again in all three runs, which had keys of different lengths. Without TLS it was in the run with the shortest keys.

**Cause.** The rule takes a wait between two commands to show that the client has no backlog. TLS keeps an unfinished record to itself, so every wait seemed to be between two commands.
Without TLS, a packet of small commands ends with a whole one by chance, and those waits were enough.

**Fix.** A wait inside a TLS record now counts as one inside a command. A twelfth of each such wait is taken from the waiting between commands, which is more than chance can give. The proxy shares the rule.
The same six runs then applied the write once.

**Cost.** A write with an ID and no deadline is also refused on a connection that has spent over 92% of 100 s waiting for the rest of a command, so one that saturates its link. It was 98% before.
For 70 s, with the shortest window, with and without TLS, a leader served go-redis with pipelines of 1 to 5,000 writes and with values of 900 KiB, rueidis with 500 callers on one connection, and a client that never waited for its replies. None of their writes was refused.

**What is left.** A link that stalls for a second or more, each time just after a whole command, looks like a client that is idle between its commands. That is part of [the open bug](bug-a-stock-clients-relay-holds-an-attempt.md).

**Tests.** `frontend.TestAWriteWithAnIDIsAsOldAsItsWaitForASlowLink` and a case of `proxy.TestARepeatThatWaitsOutsideTheProxyIsAsOldAsThatWait` fail without the fix. `inputage.TestTheLargeCommandsOfAClientThatAwaitsItsRepliesStayNew` bounds the cost.
