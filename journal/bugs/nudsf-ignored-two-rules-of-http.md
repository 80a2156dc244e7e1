# The Nudsf gateway ignored a precondition, and took IDs that no URI can carry

**Found by** reading, and confirmed with `curl`.

**`If-Unmodified-Since` was ignored,** so a DELETE with a date in 2001 deleted a new record. The OpenAPI files do not list the header, but the gateway sends `Last-Modified`, and RFC 9110 requires it. It is now judged where there is no `If-Match`. Dates have whole seconds of a gateway's clock, so only ETags are exact.

**`.` and `..` were accepted as IDs.** A search then gave out `records/..`, which leads to another resource. Escaping the dots would not help, since clients may undo that. Such names now get 400.

**Tests.** `TestAWriteObeysIfUnmodifiedSince` and `TestAnIDThatNoURICanCarryIsRefused`.
