# One group's malformed route shuts new Go clients out of every group

**Found by** the outside review of `6876a3c`.

**How it showed.** A review signed a route whose addresses were `?`. Every voter's `CLUSTER SLOTS` then listed that group with no node, and `client.Dial` failed.

**Cause.** A route could hold any text, and the reply left out what did not parse.

**Fix.** A datagram with such a route is malformed, and is dropped.

**Cost.** None is known.

**Test.** `TestARouteWithAMalformedAddressIsNotUsable`.

**A second reader** read the fix and ran the review's own case again, which no longer shows the bug.
