# Programs that had hung up filled a proxy with a long timeout

**How it showed.** A proxy had `--timeout 1h`, as rtpengine needs, and one group was down. Programs sent a command for that group and hung up. Nearly two minutes later they still filled `--max-clients`, so nobody could connect, even for the groups that served.
Nor did that proxy exit on SIGTERM while the group was down. With the default of 30 s it had room again after that time. Nothing is lost.

**Found by** an independent tester, on real processes.

**Cause.** A connection counts until its last command has ended. The Go client ends each call after 90 s, but since [the fix for rtpengine](rtpengine-deletes-calls-that-it-could-not-read.md) the proxy tries a read or a listing again until its own timeout.
It did so even for a program that had gone. In `6876a3c` those ended after 90 s.

**Fix.** A read is not tried again once the proxy has seen the end of its program's input. A shutdown does not count as that: a program that is still there could take the failure for a bad record, and delete it through the next proxy.

**Cost.** A program that closes only its sending side, and waits for the reply to a read, gets `ERR not applied` within 90 s though the timeout is longer.

**Tests.** `proxy.TestAReadIsNotTriedAgainForAProgramThatHasHungUp` fails without the fix. `proxy.TestAReadIsTriedAgainDuringAShutdown` guards the exception. On real processes, a proxy that was full of abandoned reads took connections again within 100 s.

**A second tester** stopped a group for 110 s while the real rtpengine started, and it restored all 200 calls. Programs that stayed connected got their values. Those that had closed their sending side got `ERR not applied` after 90 s, and their deletes of those keys were refused.

## What is still open

- **The proxy does not read a connection during a listing,** or while its commands wait for room, so it does not see that the program has hung up. Such a connection counts, and delays a shutdown, until its group returns or the timeout passes.
  A fix must watch a socket without reading it, which differs between systems and fails if the end is behind unread input. It was not tried. Test: `proxy.TestOpenBugAListingOfAProgramThatHasHungUpHoldsItsPlaceUntilTheTimeout`.
- **Commands on one hash slot end one at a time,** each after 90 s, until the timeout passes. That was so in `6876a3c` too. They wait for each other so that a program that connects again does not overtake itself, and a write must be tried though its program has gone.
  Not counting their connections would leave the proxy's memory without its bound. Test: `proxy.TestOpenBugProgramsThatHaveHungUpOnOneKeyLeaveOneAtATime`.
