# A record took a term that no era could outbid

**Found by** reading the founder's code.

**How it showed.** In the simulator, a witness accepted a note, a Take and a Create with a term near 2^63, which anyone with one of the group's certificates can send. A new era must be above its records' terms, and no order may be that high.

**Cause.** Terms from peers have a ceiling, and those in requests to a witness had none.

**Fix.** A witness's leader forbids a request whose term or era is above what an operator's order may have. That bound rises by a million a second, so a `recover` can outbid whatever was let through.

**Cost.** One comparison for each request.

**What is still open.** A false term below the bound outranks the real leader's notes, so the group stops until it is restarted and recovered. A witness does not know the roster, and cannot tell a seated voter from a thief.
Notes that are signed with a key from the group's log would close that. They were not built.

**Tests.** `TestNoRecordTakesATermThatNoEraCouldOutbid` fails without the fix. `TestOpenBugAForgedNoteStopsAServingGroup` shows the rest.
