# A Nudsf meta's ETag came back after a restore

**Found by** a search for any way in which a stale `If-Match` succeeds. A record's ETag is its version, and none came back after a delete, a move or a restore.

A part's ETag was its write's nonce, which all copies of a request with an idempotency key share. If a restore had undone a PATCH of a meta, its repeat was applied to the older meta. That gave other content the same ETag, so a writer who had read the lost meta passed `If-Match`.

**The fix.** The ETag is a hash of the nonce and the content. Nothing stored changes.

**Test.** `TestNoETagComesBackAfterADeleteAMoveOrARestore`.
