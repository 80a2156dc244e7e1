# A revoked certificate keeps a link if its handshake spans the revocation

**Found by** the outside review of `6876a3c`.

**How it showed.** In a review, a caller finished TLS, held back its hello until its certificate had been revoked, and then got a link that lasted.

**Cause.** The certificate was checked during TLS, and a revocation looked once at the links that existed.

**Fix.** The transport keeps the latest revocation, and applies it to each link that it adopts.

**Cost.** None is known.

**Test.** `TestARevocationRefusesACallerWhoseHelloIsLate`.

**A second reader** read the fix and ran the review's own case again, which no longer shows the bug.
