# A half-refused resend empties a list (open)

**Found by** an independent tester (a model), on real processes. It came from [the refusal of resends](a-librarys-resend-counted-twice.md).

**How it showed.** `[DEL l, RPUSH l a b]` timed out in a pause, and was resent. The `RPUSH` got `ERR RESENT`, and the list ended empty. Applied once or twice, the pipeline gives `[a, b]`.

**Cause.** Each write was judged alone. A `DEL` is idempotent by itself, but not once a later write has followed it.

**Two fixes were built, and both were undone** ([patch](../patches/refusing-the-writes-before-a-refused-one.diff)). Each passed the scripts so far, and a new tester (a model) then broke it.

| fix | what its tester found |
|---|---|
| Also remember each idempotent write that comes before a remembered write to its hash slot | A new `[DEL l, RPUSH l c d]` got `[ERR RESENT, 4]`, and left `[a, b, c, d]`. After a `DEL` over several hash slots, honest `SET`s of any key were refused |
| And refuse it only if a look at the next 512 commands shows that the refused write may follow | A resent `[65,000 SETs, INCR]` took 36 s, outlasted the proxy's memory of it, and counted twice with no error. An honest pipeline of 500 `SET`s took 27 s in place of 0.1 s |

The old bug at least tells its program to read the key, and refuses no honest `SET`. The second fix's delays look mendable: keep a look's result for the commands that it covered, and wait only until 100 ms after the last read. A new pipeline that shares some of its `RPUSH`es would still be mixed with the old one. To mend that, the proxy would have to judge whole pipelines, whose ends it cannot know.

## Other options
| option | |
|---|---|
| Refuse every write of such a pipeline | Far more honest `SET`s would be refused, some of them unseen |
| Refuse every write of the hash slot | If the proxy closed the connection at the `INCR` of `[INCR n, EXPIRE n 60]`, the `EXPIRE` was never sent. To refuse its resend would leave the counter for ever |
| Look ahead in the resend for a write that will be refused | It remembers nothing more, but would refuse writes that the first attempt never had |
| Keep every idempotent write until its pipeline ends | Built first. A loader of 5,000 `SET`s then held 112 KiB, and failed the test of a program that never reads. The patch keeps only the last 512, and those that a write which counts twice has followed |
| Once a `DEL` is refused, refuse the pipeline's later writes to its hash slot too | `RPUSH l c d` is an honest write, and is dropped unseen if its program gives up too |

**Test.** `proxy.TestOpenBugAResendCanBeRefusedInPart`.
