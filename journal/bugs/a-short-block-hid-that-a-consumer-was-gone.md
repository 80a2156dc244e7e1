# A short `BLOCK` hid that a consumer was gone

**Found by** an independent tester (a model), on real processes.

**How it showed.** A program polled the proxy with `BLOCK 1`, and the fleet took 10 ms to answer. It got "no events" for ever, and never `NOTFOUND`.

**Cause.** A consumer that failed between two reads was forgotten with its error, and the next read began another.

**Fix.** The error waits for the next read. A kept `NOTFOUND` could be stale, since any proxy may have subscribed again, so that read first asks every group for the consumer's version.

**Cost.** Such a read takes one round, whatever its `BLOCK`. The very first poll may still say "no events".

**Test.** `proxy.TestAConsumerThatEndedBetweenTwoReadsIsStillReportedMissing`.
