# A resent deletion undoes a write with an ID

**Open.** It is [a known issue](../../docs/known-issues.md#a-resent-pipeline-can-undo-its-own-write-that-has-an-id).

**Found by** an independent tester (a model), on real processes.

**How it showed.** `[DEL k, SESSION.PUT k new ID x]` timed out in a pause, and was resent through the proxy. Both replies were successes, and `k` was gone. Without the ID, it ends as "new".

**Cause.** The `DEL` is applied again, and the put is only recalled. The proxy [refuses no resent `DEL`](a-half-refused-resend-emptied-a-list.md). By reading, the same happens with no proxy.

**Fixes that were weighed, and not built.**

| option | |
|---|---|
| Remember the idempotent writes before any write with an ID | An honest `[DEL k, SESSION.PUT k other ID y]` would lose its `DEL` |
| Remember the write with the ID too, never refuse it, and refuse the `DEL` only if it follows again | This is the one to try, since an ID has no honest twin. But such writes would then count among the 65,536 that are remembered, beyond which every `INCR` is refused. And a program may repeat a write with an ID for longer than the 5 s that the proxy remembers |

**Test.** `proxy.TestOpenBugAResentDeletionUndoesAWriteThatHasAnID`.
