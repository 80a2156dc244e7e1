# A hang-up was hidden behind a long pipeline, whose write then replaced a confirmed one

**Found by** an independent tester (a model), on real processes.

**How it showed.** A program sent 300 `SET`s of 1 KB and `SET k old`, closed, connected again, and got `OK` for `SET k new`. The key ended as `old` in 4 to 8 of 20 rounds. With redis-server it did in none of 60.

**Cause.** TCP sends a connection's end after its input. The proxy's socket was full, so the end was still in the sender's, and the [queue of departures](../one-queue-of-departures.md) did not have the connection.

**Fix.** Before the proxy asks who has hung up, and before it accepts a connection, it reads ahead on every connection that has 4 KiB or more unread, until that socket is empty.
A second epoll instance, for which nobody waits, reports the sockets that have new input. The first could not do that: input would wake its goroutine, and disturb the order of the hang-ups.

**Options that were not built.** A mark that a reader sets after a full read costs no system call, but misses a reader that has not run yet. Looking only when a connection is accepted misses a program that goes on with another connection of its pool.

**Cost.** Each question takes one more system call, and one for each socket with new, unread input. Other readers wait while a pipeline is copied.
These are the proxy's µs of CPU for one command of `redis-benchmark -d 256`, with one group. The old and the new ran in turn, on four cores of a crowded machine.

| load | before | after |
|---|---|---|
| `SET`, from 500 connections | 28.3; 29.3; 25.4 | 31.5; 32.8; 30.6 |
| `GET`, from 500 connections | 28.7; 28.1; 27.5 | 28.8; 32.1; 28.1 |
| `SET`, in 50 pipelines of 200 | 28.7; 24.4; 19.8 | 27.8; 26.6; 18.4 |

**What is left,** from reading. The end stays hidden while the rest of the input is crossing a network or is held back by the sender's pacing, while half of `--max-buffers-mib` is in use, and while the pipeline's own `AUTH` has not been handled.
If a second connection that was already open also hangs up before the first is drained, the second goes first. Neither has been answered then.

**Test.** `proxy.TestAHangUpBehindALongPipelineIsNotOvertaken` failed 20 of 20 times without the fix, and passed 3,700 times with it. The tester's script is right in all 80 rounds, with pipelines of 300 KB to 3 MB.
