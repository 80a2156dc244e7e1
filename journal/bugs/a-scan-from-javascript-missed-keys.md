# A `SCAN` from node-redis 4 missed keys, and never ended

**Found by** an independent tester (a model), on real processes.

**How it showed.** Through the proxy, `scanIterator` met 20 of 5,000 keys, and went round for ever.

**Cause.** That library keeps the cursor in a JavaScript number, which has 53 bits. The proxy's had 63, with the row in the lowest.

**Fix.** The row and the group's index share 30 bits, as row × groups + index, above the same 23 bits of check. A cursor beyond that is odd and has 19 digits, so rounding makes it even, and it gets `ERR`.
A narrower check would have fitted too, but it carries the tag by which a group notices a restore.

**Cost.** Beyond a billion keys, such a library gets an error. A scan that spans the proxy's upgrade starts again, or gets `ERR invalid cursor`.

**Test.** `proxy.TestAScanGoesOnFromACursorThatJavaScriptHasHeld`.
