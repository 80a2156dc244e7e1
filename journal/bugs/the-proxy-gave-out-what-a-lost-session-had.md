# After a lossy recovery, the proxy gave one connection an address twice

**Found by** an independent tester (a model), on real processes.

**How it showed.** A connection created a session with a pool's address, and the session's group was then rolled back and recovered. The same connection was given that address again, and its create was confirmed.
Likewise `LOOKUP.KEYS ... ONLY` found no session where it had found one. Nothing was closed, logged or counted.

**Cause.** A loss is found by a call to the group that has it, and these commands go to another. The Go client's own methods look for a loss before they take an alias or deny a lookup, but the proxy sent these commands as they were.

**Fix.** The proxy makes the same search before it replies to `POOL.TAKE`, `POOL.READY`, any write that names an alias, and such a lookup.
It does so after the command, since a take may wait through the very repair that frees its value.

**Cost.** Nothing while every group that the proxy has written to was heard in the last second. Otherwise it takes a round. If a recovered group cannot be asked, such a write closes its connection.

**Test.** `proxy.TestNoReplyRestsOnAnAliasThatALossHasFreed`.
