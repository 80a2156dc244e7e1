# A sound client that gives no name is refused its `watch`

**Found by** a developer or a reviewer, during the work on a related bug. No closer record was kept.

**How it showed.** go-redis 8.11 with its default settings, and `redis-cli watch`, got `ERR` from a real group. Earlier releases served both.

**Cause.** It comes from [the fix for ioredis](ioredis-drops-its-watch.md), which refuses `watch` in lower case to a client that has given no name.

**Why it is a limit.** No voter can serve it safely. A stand-in server recorded two programs, and hung up on each after its read.

- go-redis 8.11 watched a key, read it, and gave up when the connection broke. It then sent a transaction that needed no watch.
- ioredis 6.2, with no name, no ready check and RESP2, watched the key and read it. It then sent the transaction that depended on that watch, and reported success.

The recordings were the same, byte for byte: `watch k` and `get k` on one connection, and `multi`, `set k 1` and `exec` on a second.
The first program should have all its commands served, and the second must not. So a voter has to refuse a sound command, and can only choose which.

**The other choices,** none of which was built:

- Refusing the unwatched `multi` of a nameless client would refuse every plain transaction of go-redis 8 and of such an ioredis. That only moves the bug, to a command that programs need even if they never watch.
- Refusing it only for a while after a change of leader, or after a watcher's connection has closed, brings the lost update back. ioredis sends the transaction whenever its program does, and by default holds it while it reconnects.
- Refusing it only as a connection's first command does the same. A program shares one ioredis connection among all its callers, so any number of commands may come first on the new one.
- Never closing a connection that has a watch open does not help. It is a crash of the leader, or a cut, that ends it.
- Telling the two libraries apart by their TLS handshakes would show only the last hop. An ioredis behind a sidecar that is written in Go would pass for go-redis, and lose an update.
- Keeping the watches in the log, and refusing for ever on their hash slots, is safe. But each nameless `watch` would be a write, and sound clients would be refused after a failover and not at their first test.

**Why the old bug was worse.** It overwrote a saved write, and told nobody. It showed only in a failover, so a program's tests would not find it. This one loses nothing, shows at the first `watch`, and its error names the remedy, which is one line in `OnConnect`. So the fix stays.

**Cost.** Nothing was changed. This bug is itself the cost of the fix for ioredis.

**Test.** `frontend.TestASoundClientThatGivesNoNameIsRefusedItsWatch`.
