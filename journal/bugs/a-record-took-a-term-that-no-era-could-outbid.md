# A record took a term that no era could outbid

**Found by** reading the founder's code.

**How it showed.** In the simulator, a witness accepted a note, a Take and a Create with a term near 2^63, which anyone with one of the group's certificates can send. A new era must be above its records' terms, and no order may be that high.

**Cause.** Terms from peers have a ceiling, and those in requests to a witness had none.

**Fix.** A witness's leader forbids a request whose term or era is above what an operator's order may have. That bound rises by a million a second, so a `recover` can outbid whatever was let through.

**Cost.** One comparison for each request.

A false term below the bound was [another bug](a-certificate-could-change-a-record.md).

**Test.** `TestNoRecordTakesATermThatNoEraCouldOutbid` fails without the fix.
