# Reads through the proxy wait

[A read no longer fails for lack of time](../bugs/rtpengine-deletes-calls-that-it-could-not-read.md), so the tests that expected that failure have changed.

- The four tests of the memory of failed reads went with it. `TestAReadWaitsUntilItIsAnswered` and `TestAReadWaitsForRoom` replace them and the two tests of a long timeout, and wait longer under the default.
- `TestAListingNeverLeavesOutAGroup` and `TestAListingWaitsForAMoveThatIsStuck` expect no reply where they expected an error. A partial listing fails both, as before.
- The two open bugs of programs that hang up, and that of rtpengine, are ordinary tests.

**A second reader** found them as strict. Each test that lost an expected error now requires silence, and then the reply.
