# A half-refused resend emptied a list

**Found by** an independent tester (a model), on real processes. It came from [the refusal of resends](a-librarys-resend-counted-twice.md).

**How it showed.** `[DEL l, RPUSH l a b]` timed out in a pause, and was resent. The `RPUSH` got `ERR RESENT`, and the list ended empty. Applied once or twice, the pipeline gives `[a, b]`.

**Cause.** Each write was judged alone. A `DEL` is idempotent by itself, but not once a later write has followed it.

**Fix.** When a program gives up, the proxy also remembers each idempotent write that comes before a remembered write to its hash slot. So in each hash slot a resend repeats only the idempotent writes at the end. A `DEL` over several hash slots counts as sharing one with every write.

| option | |
|---|---|
| **Refuse the earlier writes of the hash slot** | |
| Refuse every write of such a pipeline | Far more honest `SET`s would be refused, some of them unseen |
| Refuse every write of the hash slot | If the proxy closed the connection at the `INCR` of `[INCR n, EXPIRE n 60]`, the `EXPIRE` was never sent. To refuse its resend would leave the counter for ever |
| Look ahead in the resend for a write that will be refused | It remembers nothing more, but would refuse writes that the first attempt never had |
| Keep every idempotent write until its pipeline ends | Built first. A loader of 5,000 `SET`s then held 112 KiB, and failed the test of a program that never reads. Now only the last 512 are kept, and those that a write which counts twice has followed |

**Cost.** The proxy hashes every write, and keeps up to about 32 KiB more for a connection with a long pipeline. An honest twin of such a `DEL` or `SET` can get `ERR RESENT`, as an `INCR`'s can.

**What remains** is [a known issue](../../docs/known-issues.md#the-proxy-can-refuse-only-a-part-of-a-resend). The `DEL` is still repeated if a twin has taken its refusal, if it was forgotten, if the rest of the resend comes 100 ms after it, or if the proxy refuses every write that counts twice for lack of memory.
To close those, the proxy would have to refuse such a `DEL` for the whole five seconds, or every write, and would drop more honest writes unseen.

A new pipeline that shares some of its `RPUSH`es with the one that was given up is still mixed with it: see [the bug that this fix caused](a-refused-deletion-mixed-two-lists.md).

**Tests.** `proxy.TestAResendDoesNotUndoTheWritesThatItIsRefused`, and the others in its file.
