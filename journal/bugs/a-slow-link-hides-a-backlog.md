# A slow link hid the age of a backlog, and a write in it was applied twice

**Found by** a second reader, who was trying to break someone else's fix.

**How it showed.** A second reader tried it against [the rule that dates a backlog](a-stock-clients-relay-holds-an-attempt.md), on real groups with the shortest window, which remember an ID for 60 s.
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

**The last fix looks at packets, and not at commands.** A backlog still hid its age if each packet ended with a whole command, or if equal commands came in packets under 50 ms apart.
But TCP fills every packet while its sender has a backlog. So a wait that follows full packets now counts as one inside a command, whatever they held. The size of a full packet is read from the kernel once for each connection.

A real group with the shortest window applied a write. Its repeat was then put behind 70 s of commands, which the sender's kernel paced, with an MTU of 1,500. There was one run of each:

| backlog | before | after |
|---|---|---|
| 1 MB of commands of 181 bytes | applied twice | refused |
| the same, with 3% of the packets lost | applied twice | refused |
| 1 MB of TLS records of 181 bytes | applied twice | refused |
| 6 MB of commands of 24 bytes | refused, so only the unit test shows that case | refused |

The cost is that a client whose every send is an exact number of full packets has a write with an ID refused after 100 s. In 80 s, none of 190,000 writes by go-redis and rueidis was refused. A read takes at most one division more, which was not timed.

Another reader ran go-redis and rueidis for 65 s against a real group with the shortest window: directly, over TLS, and through the proxy as a remote program. They used loopback's packets and those of 100, 536 and 1,460 bytes,
with single writes, deep pipelines and values of up to 200 KB (20 KB through the proxy). redis-py ran directly and over TLS. None of about a million writes was refused. The real proxy refused a write behind 60 s of full packets.
The cost showed as described: a client whose every command had 1,448 bytes, with an MTU of 1,500, got `TRYAGAIN` after 25 s, and those with one byte more or less did not.
`frontend.TestOpenBugAClientWhoseSendsExactlyFillPacketsIsRefusedItsWrite` shows that cost.

**What is left.** The packets of a backlog are short if a relay passes it on at its own pace, or if the path is narrower than the voter's kernel knows. So are a few that were sent before a cut, and a link may stall after each of them.
Then only the earlier rules apply. `frontend.TestOpenBugABacklogThatComesInShortPacketsCanHideItsAge` shows three such cases.

**Why no rule can close that, short of refusing every healthy client.** Take any run of a live client whose connection is older than the memory of an ID. In a second run, a client writes all the same bytes as soon as it has connected,
and a relay passes each packet on at the time that it had in the first. The relay's own kernel makes the acknowledgements and the TCP timestamps, so `TCP_INFO` is the same too.
No command of the Redis protocol shows that its sender has seen a reply, so holding replies back proves nothing. The last write is new in the first run, and may be a forgotten repeat in the second.
So every sound rule must either remember IDs for as long as any connection is open, which is for months and [takes unbounded memory](a-stock-clients-relay-holds-an-attempt.md), or take a write to be as old as its connection.

**That second rule was built, and dropped.** It refuses a write, and ends the connection, on every stock client's connection every 100 s, with no fault anywhere. With the shortest window, rueidis returned 38 errors to a healthy program in 80 s, and go-redis repeated its writes unseen.
So it would take from every program that uses IDs the ability to keep a connection. It would also leave the wrong answer in place: the same relay can open its connection late, and a library that repeats a refused write unseen brings it on a new connection, where it counts as new.

**Tests.** `frontend.TestAWriteWithAnIDIsAsOldAsItsWaitForASlowLink`, `frontend.TestABacklogOfEqualCommandsDoesNotHideItsAge` and a case of `proxy.TestARepeatThatWaitsOutsideTheProxyIsAsOldAsThatWait` fail without the first fixes. `inputage.TestTheLargeCommandsOfAClientThatAwaitsItsRepliesStayNew` bounds their cost.
`frontend.TestABacklogWhosePacketsEndWithWholeCommandsDoesNotHideItsAge`, `frontend.TestALongBacklogOfEqualCommandsInQuickPacketsDoesNotHideItsAge` and `proxy.TestARepeatBehindFullPacketsIsAsOldAsTheFirstOfThem` fail without the last. `loop.TestFullPacketsAreToldFromOthers` uses a real socket.

**Closed by [dated IDs](../dated-ids.md),** which replaced the guessing of age described above, and its tests. `frontend.TestAnAttemptThatWasHeldUntilItsIDIsForgottenIsTooLate` fails without them. A client whose sends fill its packets is no longer refused (`frontend.TestANewIDIsServedHoweverItsConnectionHasBehaved`).
