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

**What cannot be seen.** A program that pauses between two whole commands, until its writes are answered, is taken to have begun another pipeline. Letting a pipeline last while any reply is owed was tried, and failed a later read that must wait.

**Tests.** `proxy.TestAPipelineThatWritesIsAnsweredWithinTheTimeout`, `proxy.TestAReadThatArrivesLongAfterItsPipelinesWriteHasATimeout`, `proxy.TestAWriteBehindRepliesThatWaitForAReadIsAnsweredWithinTheTimeout` and `proxy.TestAPipelineThatWaitsAndCannotBeReadIsNeverApplied`.
