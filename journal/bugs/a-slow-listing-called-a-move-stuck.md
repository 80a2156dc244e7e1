# A slow listing called a finished move stuck

**Found by** an independent tester of the Go client (a model).

**How it showed.** A loop over `List` met one short move after 95 s, and ended with an error.

**Cause.** The 90 s were counted from the last anchor that was finished, and so included the caller's own time.

**Fix.** They count from an anchor's first `STALE`, and end the call only if a fresh map still has that anchor.

**Cost.** None.

**Test.** `client.TestOnlyAMoveThatLastsIsCalledStuck`.
