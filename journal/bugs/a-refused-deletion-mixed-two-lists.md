# A refused deletion mixed two lists

**Found by** an independent tester (a model), on real processes. It came from [the fix of a half-refused resend](a-half-refused-resend-emptied-a-list.md), and was never released.

**How it showed.** A program timed out on `[DEL l, RPUSH l a b]`. Two seconds later `[DEL l, RPUSH l c d]` got `[ERR RESENT, 4]`, and the list was `[a, b, c, d]`.
And after `[SET a 1, DEL x y, INCR n]` was given up, a lone `SET a 1` got `ERR RESENT`, which the manual ruled out.

**Cause.** An idempotent write is remembered for the sake of a later one, but was refused whether or not that one followed.

**Fix.** Before it refuses an idempotent write, the proxy looks at the next 512 commands. It applies the write if none in its hash slot will be refused, and either some there that count twice are new, or the input has ended for 100 ms. In doubt it refuses. This only takes refusals away.

| option | |
|---|---|
| **Refuse it only if it is remembered and the later write follows** | |
| Once it is refused, refuse the pipeline's later writes to its hash slot too | `RPUSH l c d` is an honest write, and is dropped unseen if its program gives up too. A connection that many callers share has no end of its pipeline |
| Undo the earlier fix | A library's own resend would empty the list again, which takes less |
| Look at all the input | The work would grow with the square of a pipeline's length |
| Keep the memory of a write that was applied | No twin could then take a resend's refusal. But each twin of a busy `SET` would wait 100 ms, for 5 s |

**Cost.** Nothing for a write that is not remembered. One that is costs the parsing of up to 512 commands, and near the end of its input up to 100 ms more for each piece of that.

**What remains** is [a known issue](../../docs/known-issues.md#the-proxy-can-refuse-only-a-part-of-a-resend). After `[DEL l, RPUSH l a, RPUSH l b]`, a new `[DEL l, RPUSH l a, RPUSH l c]` has its first two refused. To mend that, the proxy would have to judge whole pipelines, whose ends it cannot know.

**Tests.** `proxy.TestAWriteIsNotRefusedForAnotherThatItsPipelineLacks`, `proxy.TestADeletionIsRefusedThoughTheRestOfItsResendIsLateOrFar` and `proxy.TestOpenBugANewPipelineCanBeRefusedInPart`.
