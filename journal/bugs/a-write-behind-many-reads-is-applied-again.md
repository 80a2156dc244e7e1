# A write behind many reads in the proxy was applied again and again

**Found by** an independent tester of suspected bugs (a model), from [what an earlier fix left](a-pipeline-that-writes-waits-for-ever.md).

**How it showed.** One of two groups was down. redis-py, with a timeout above the proxy's, sent `DBSIZE`, 100 reads of long keys and one `INCR` of the healthy group. The counter ended at 4. With 300 short reads it did too.

**Cause.** A read waits for ever unless its pipeline writes, and the proxy missed the write. It applied that each time the library hung up, and the library then sent all again. There were five gaps:

- Only 64 KiB behind a waiting read was searched.
- Nothing was searched while the reader waited for its window of 128 keys.
- Nor while it waited for room for replies, which were stuck behind that read.
- A write that had been answered was forgotten when the rest of its pipeline was read from the socket.
- Each 4 to 64 KiB of a pipeline of writes got a timeout of its own.

**Fix.** Every wait of the reader goes through `holdUpReader`, which searches all that has been read ahead. That input shares the timeout. A read of the socket that was cut short does not end a pipeline.

The tester suggested assuming a write where the input cannot all be read. That would fail the reads of a pipeline that only reads, and rtpengine deletes what it fails to read. So the proxy closes such a connection, and applies nothing more from it.

**Cost.** While half of `--max-buffers-mib` is in use, a long pipeline that has waited for `--timeout` loses its connection.

**What failed: a healthy group's commands were refused untried.** An independent tester of this fix (a model) sent 500 commands a second on one connection, with one of two groups down for longer than `--timeout`. Of the healthy group's 8,391 commands 6,703 failed, one after 0.08 s. All that had been read ahead shared the spent timeout, whatever its group and whenever it came.
Now each piece of input has its time of arrival, from which its timeout counts. A command gets a whole new one if its groups answer an `EXISTS`, which is tried once for each group that has not already timed out. Two simpler ways were rejected, by reasoning. Dates alone leave a healthy write only a moment, and so an unknown outcome. The Go client's `late` is false once a group's calls have timed out, so the pipeline would wait twice and be sent again.
The first version of this sent the other writes with what time they had left. In two runs of four the connection was closed as the group came back. So those now wait for an answer to `EXISTS` too, and fail unsent if none comes.
The cost is that the probes delay a pipeline by up to a second. A group that misses its probe (0.5 s, halved after each miss) counts as down for that backlog. One that fails just after its probe holds the pipeline for a second timeout. The tests are `proxy.TestAHealthyGroupIsServedBehindCommandsThatTimedOut`, `proxy.TestACommandThatWasReadAheadHasATimeoutFromItsArrival` and `proxy.TestManyGroupsThatAreDownDelayAPipelineByLessThanASecond`.

**What failed: a lone read was taken for part of a pipeline.** The same tester sent a `SET` of exactly 4,096 bytes, read its reply, and sent a `GET` for a group that was down. That failed, and should have waited. Any input within 100 ms of a full buffer counted as the same pipeline. Now the kernel is asked whether more is waiting, straight after the read, and so before any reply. The tests are `proxy.TestALoneReadWaitsThoughTheWriteBeforeItFilledTheInput` and `proxy.TestAReadThatCameWithAWriteThatFilledTheInputHasATimeout`.

**What cannot be seen.** A program that pauses between two whole commands, until its writes are answered, is taken to have begun another pipeline. Letting a pipeline last while any reply is owed was tried, and failed a later read that must wait.

**Tests.** `proxy.TestAPipelineThatWritesIsAnsweredWithinTheTimeout`, `proxy.TestAReadThatArrivesLongAfterItsPipelinesWriteHasATimeout`, `proxy.TestAWriteBehindRepliesThatWaitForAReadIsAnsweredWithinTheTimeout` and `proxy.TestAPipelineThatWaitsAndCannotBeReadIsNeverApplied`.
