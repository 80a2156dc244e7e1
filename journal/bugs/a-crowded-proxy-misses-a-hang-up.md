# A proxy that was short of memory did not see a hang-up

**Found by** a reader of this journal (a model), in [the cost of an earlier fix](programs-that-have-hung-up-fill-the-proxy.md). It was reproduced only by the test below.

**How it showed.** With half of `--max-buffers-mib` in use, a program that hung up on a long pipeline for a dead group kept its place in `--max-clients` for the whole outage.

**Cause.** The proxy found the end of the input only by reading up to it, for which it had no room.

**Fix.** It then asks the kernel, by `POLLRDHUP`. That misses an end that has not fitted into the socket's buffer, and such a connection [is closed after `--timeout`](a-write-behind-many-reads-is-applied-again.md).

**Cost.** Ten system calls a second for each connection in that state.

**Test.** `proxy.TestAHangUpIsSeenThoughThereIsNoRoomToReadUpToIt`.
