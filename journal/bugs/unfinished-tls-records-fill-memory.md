# Unfinished TLS messages fill a voter's memory

**Found by** the outside review of `6876a3c`.

**How it showed.** In a review, 2,000 clients with no password each finished a handshake and began a further handshake message of 256 KiB. The leader grew by 550 MiB, and an empty store answered `OOM`.

**Cause.** Once the loop had adopted a socket, only records that yielded data were counted.

**Fix.** TLS may take at most 20 KiB, a little over one record, without yielding data. Beyond that the connection is closed, whether or not it has logged in.

**Cost.** None is known: an honest record is shorter.

**Test.** `TestAHandshakeMessageThatNeverEndsClosesAnAdoptedConnection`.

**A second reader** read the fix and ran the review's own case again, which no longer shows the bug.
