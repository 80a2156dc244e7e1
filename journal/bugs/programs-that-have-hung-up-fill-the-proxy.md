# Programs that had hung up filled a proxy with a long timeout

**How it showed.** A proxy had `--timeout 1h`, as rtpengine needs, and one group was down. Programs sent a command for that group and hung up. Nearly two minutes later they still filled `--max-clients`, so nobody could connect, even for the groups that served.
Nor did that proxy exit on SIGTERM while the group was down. With the default of 30 s it had room again after that time. Nothing is lost.

**Found by** an independent tester, on real processes.

**Cause.** A connection counts until its last command has ended. The Go client ends each call after 90 s, but since [the fix for rtpengine](rtpengine-deletes-calls-that-it-could-not-read.md) the proxy tries a read or a listing again until its own timeout.
It did so even for a program that had gone. In `6876a3c` those ended after 90 s.

**The first fix.** A read is not tried again once the proxy has seen the end of its program's input. A shutdown does not count as that: a program that is still there could take the failure for a bad record, and delete it through the next proxy.

**Cost.** A program that closes only its sending side, and waits for the reply to a read, gets `ERR not applied` within 90 s though the timeout is longer.

**Tests.** `proxy.TestAReadIsNotTriedAgainForAProgramThatHasHungUp` fails without the fix. `proxy.TestAReadIsTriedAgainDuringAShutdown` guards the exception. On real processes, a proxy that was full of abandoned reads took connections again within 100 s.

**A second tester** stopped a group for 110 s while the real rtpengine started, and it restored all 200 calls. Programs that stayed connected got their values. Those that had closed their sending side got `ERR not applied` after 90 s, and their deletes of those keys were refused.

## The second fix

That left two cases. The proxy did not read a connection during a listing or a full pipeline, and so did not see its end. And writes on one hash slot ended one at a time, each after 90 s.
Once [reads waited for ever](rtpengine-deletes-calls-that-it-could-not-read.md), the first would have been a leak under the defaults.

`POLLRDHUP` was not used: it misses an end that is stuck behind unread input. The proxy [reads ahead](a-long-pipeline-deadlocks.md) whenever a connection's reader has been away for 100 ms, and so finds the end.
From then on, the connection's reads are dropped once the fleet has answered it nothing for 5 s, and its writes after 90 s of that, or at their timeout.

**Cost.** A program that closes only its sending side has its connection closed after 5 to 10 s of an outage, where it got an error after 30 s.
While half of `--max-buffers-mib` is in use, an end that lies behind more than 4 KiB of input is not seen.

**Tests.** `proxy.TestAProgramThatHasHungUpGivesUpItsPlace`, `proxy.TestProgramsThatHaveHungUpOnOneKeyLeaveTogether` and `proxy.TestAProgramThatClosesOnlyItsSendingSideGetsItsReplies`.
