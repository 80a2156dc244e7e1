# The proxy dropped writes that it had read from a program that had hung up

**Found by** an independent tester (a model), on real processes.

**How it showed.** There was no fault in either case.

- A program sent 2,188 writes as it ended, and the proxy then got SIGTERM. It applied 405, and exited with 0.
- A loader hung up behind a pipeline that took three timeouts. A second program sent 50 writes and hung up, and none was applied.

**Cause.** After SIGTERM a reader stopped at the end of its own buffer, and what had been read ahead was thrown away. And a write waited for another connection's under its own deadline.

**Fix.** A shutdown goes through all that was read ahead, and reads to its end each connection that has hung up. If anything is left after `--timeout`, the proxy exits with an error.
The time of a departed connection's commands counts from the last answer to those [ahead of it in the queue](../one-queue-of-departures.md), and a failover no longer cuts them short.

**What failed.** A first form gave that time only to writes, so a read before them failed them all.

**Cost.** A shutdown takes as long as those pipelines, up to `--timeout`. A program that is still connected gets `ERR not applied` after `--timeout` behind such a load, as before, since its library would otherwise resend.

**Tests.** `proxy.TestAShutdownPerformsWhatHasBeenReadAhead` and `proxy.TestAProgramThatHasHungUpOutwaitsAnotherThatIsBeingServed`.
