# A slow link hid the age of a backlog, and a write in it was applied twice

**How it showed.** A second reader tried it against [the rule that dates a backlog](bug-a-stock-clients-relay-holds-an-attempt.md), on real groups with the shortest window, which remember an ID for 60 s.
A write was applied, and its repeat was put behind a megabyte of reads that reached the leader one packet every 100 ms. Under TLS it was applied again in all three runs, which had keys of different lengths. Without TLS it was in the run with the shortest keys.

**Cause.** The rule takes a wait between two commands to show that the client has no backlog. TLS keeps an unfinished record to itself, so every wait seemed to be between two commands.
Without TLS, a packet of small commands ends with a whole one by chance, and those waits were enough.

**Fix.** A wait inside a TLS record now counts as one inside a command. A twelfth of each such wait is taken from the waiting between commands, which is more than chance can give. The proxy shares the rule.
The same six runs then applied the write once.

**Cost.** A write with an ID and no deadline is also refused on a connection that has spent over 92% of 100 s waiting for the rest of a command, so one that saturates its link. It was 98% before.
For 70 s, with the shortest window, with and without TLS, a leader served go-redis with pipelines of 1 to 5,000 writes and with values of 900 KiB, rueidis with 500 callers on one connection, and a client that never waited for its replies. None of their writes was refused.

**A third reader broke that fix** in a unit test, with commands that all have one length. With 24 bytes each, one packet of 1,448 bytes in three ends with a whole command, and a write that was five minutes old counted as new.
So a wait of 50 ms or more inside a command is now taken away in full. Doing that for every wait was tried first, and made the large commands of a client that awaits its replies grow old.
The cost is that a write with an ID and no deadline is refused on a connection that has spent half of 100 s in such long waits. A distant client that sends nothing but large values could do that.

A fourth reader gave the tracker five minutes of equal commands of each length from 14 to 2,999 bytes, in packets of 1,448 and 1,460 bytes that came 50, 100 and 900 ms apart. Only the lengths that divide a packet hid their age.

**What is left.** If each packet ends with a whole command, as with commands of 181 bytes, the voter gets the same bytes at the same times as from a client that sends eight new commands every 100 ms. The same goes for a link whose stalls all come just after a whole command.
Equal commands also still hide a backlog whose packets are less than 50 ms apart. With the default window, that takes more than the 4 MiB that Linux buffers for a sender.
These are part of [the open bug](bug-a-stock-clients-relay-holds-an-attempt.md), and `frontend.TestOpenBugABacklogWhosePacketsEndWithWholeCommandsHidesItsAge` shows the first.

**Tests.** `frontend.TestAWriteWithAnIDIsAsOldAsItsWaitForASlowLink`, `frontend.TestABacklogOfEqualCommandsDoesNotHideItsAge` and a case of `proxy.TestARepeatThatWaitsOutsideTheProxyIsAsOldAsThatWait` fail without the fix. `inputage.TestTheLargeCommandsOfAClientThatAwaitsItsRepliesStayNew` bounds the cost.
