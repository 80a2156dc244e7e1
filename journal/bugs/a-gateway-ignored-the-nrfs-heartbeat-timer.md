# A gateway ignored the NRF's heartbeat timer

**Found by** reading, and shown in a unit test. It was never released.

**How it showed.** Whatever `heartBeatTimer` the NRF gave, a gateway sent a heartbeat every 7.5 s. An NRF that expects them sooner would suspend it, and other functions would no longer discover it.

**Cause.** [Names now match exactly](nudsf-matched-names-in-any-case.md). This field had no JSON tag, and had matched only because case was ignored.
The test with a mock NRF waits for a heartbeat and does not time it, so it only became slower.

**Fix.** The tag. Every other field that the gateway decodes has one.

**Test.** `sbi.TestHeartbeatsFollowTheNRFsTimer` fails without it.
