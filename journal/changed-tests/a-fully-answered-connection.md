# A fully answered connection

`TestOpenBugAProgramThatReadEveryReplyCanCountAsHavingGivenUp` became `TestAProgramThatReadEveryReplyHasNotGivenUp` when [its bug](../bugs/a-fully-answered-connection-counted-as-given-up.md) was fixed.
It held the moment between a reply and the end of its job by filling the outbox's place itself. It now calls `conn.answer`, which is the only way in which the proxy fills a request's place, and where the fix is.
It also tries a pipeline that ends in a write. It fails without the fix.
