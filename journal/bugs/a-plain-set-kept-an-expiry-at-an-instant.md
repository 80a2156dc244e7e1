# A plain `SET` kept an expiry at an instant

**Found by** [a review of searches and events](../runs/searches-and-events.md), with redis-cli.

**How it showed.** A session was put with `TIMER e AT ... EXPIRE`, and then overwritten with `SET`. It vanished at that instant. So did those given `MSET`, `PERSIST` or a long `EXPIRE`.

**Cause.** Those writes replaced only the TTL. Only a put knew that a timer can be an expiry too.

**Fix.** All cancel such timers. A conditional `EXPIRE` does not, since the store has no date to compare with. For the same reason `PTTL` still shows only the TTL, as the manual now says.

**Test.** `TestAPlainWriteThatReplacesTheExpiryCancelsOneAtAnInstant`.
