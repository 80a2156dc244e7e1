# Another transaction took a resend's error

**Found by** an independent tester (a model), on real processes.

**How it showed.** A program gave up on `MULTI; HSET {t}:alice ...; INCR {t}:count; EXEC`. Another's transaction, with `{t}:bob`, got [`ERR RESENT`](a-librarys-resend-counted-twice.md). The real resend was then applied, and counted twice.

**Cause.** A transaction's fingerprint covered only the commands that count twice, and only the last 63 of those.

**Fix.** It covers every command, reads too, in order. It still exists only if one of them counts twice.

**Cost.** The proxy hashes each queued command.

**Test.** `proxy.TestATransactionThatDiffersInAnyCommandDoesNotTakeAResendsError`.
