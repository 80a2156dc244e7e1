# One handshake whose write blocks keeps every other off the port

**Found by** the outside review of `6876a3c`.

**How it showed.** In a review, one idle connection a second that offered a TCP window of one byte left most honest handshakes without an answer.

**Cause.** A port's handshakes compute one at a time. The turn was given up while reading, but kept while writing, in the belief that so short a write cannot block.

**Fix.** The turn is given up around writes too.

**Cost.** A handshake queues for the turn once more for each write.

**Test.** `TestAHandshakeWhoseWriteBlocksLetsOthersCompute`.

**A second reader** read the fix and ran the review's own case again, which no longer shows the bug.
