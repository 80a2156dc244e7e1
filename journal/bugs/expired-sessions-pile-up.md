# Expired sessions piled up until the group was full

**Found by** an independent tester of the store under stress (a model).

**How it showed.** 260,000 writes a second with a short TTL got `OOM` within seconds, with 14 of 64 MiB alive.

**Cause.** An entry expired at most 1,024 sessions, and could create many thousands.

**Fix.** From feature level 6, each write with a TTL first expires two sessions that are due.

**Test.** `session.TestExpiriesKeepUpWithAnyRateOfWrites`.
