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

## Asking the program's own socket

Draining could not work while half of `--max-buffers-mib` was in use, or before the pipeline's own `AUTH` was handled.
**A wrong guess** was that less than 4 KiB hides nothing. A hundred writes of 9 bytes fill the sender's congestion window while the acknowledgement is delayed. That overtook on loopback in 135 of 200 rounds.

**Fix.** The kernel has the program's socket too, and `sock_diag` tells any process its state. For each connection whose input is flowing, the proxy asks that before it asks who has hung up, until the sender has nothing held back and room for more.
A socket that has closed joins the queue at once, though its end has yet to arrive. Only a program that is out of sight is still drained.
Every read now excludes the look for unread input, since a small one can empty the socket before it has acknowledged. Without that, 17 of 1,000 runs failed, and with it none.

| option | |
|---|---|
| Wait for every connection that cannot be drained | A loader that is still there would stop the whole proxy |
| Close such a connection | It drops commands that were received, whenever buffers are half full |
| Ask at every arrival | It took about 4 µs more for a lone command. Now the proxy first counts the packets since the last answer |

**Cost.** These are the proxy's µs of CPU for one command, measured as above.

| load | before | after |
|---|---|---|
| `SET`, from 500 connections | 19.8; 22.5; 19.6 | 24.8; 24.3; 21.8 |
| `GET`, from 500 connections | 18.8; 21.3; 18.8 | 23.0; 22.1; 21.5 |
| `SET`, in 50 pipelines of 200 | 24.0; 20.1; 20.3 | 22.8; 26.8; 25.6 |
| `GET`, from 4 connections | 58; 56; 41 | 74; 55; 59 |

## What is left, and why no fix exists

It takes a program in another network namespace, or a kernel that does not answer: one before Linux 5.4, or without `tcp_diag`. Only the first is covered by this proof.

In one run a program sends `SET k old` on connection A, closes it, and sends `SET k new` on B. The network delays A's packets until B has its `OK`.
In the other, a program sends `SET k new` on B, gets `OK`, and then sends `SET k old` on A and closes it. The proxy receives the same bytes at the same times. TCP's timestamps are optional, and a retransmission has a new one.
The key must end as `new` in the first run, and `old` in the second, where an error would drop a write that nobody sees fail. To hold B's reply back would mean to wait for every idle connection, for ever. A full buffer is only one cause of such a delay.

**Tests.** `proxy.TestAHangUpBehindALongPipelineIsNotOvertaken` has each way to hide, and passed 1,000 times. `proxy.TestAHangUpThatHasYetToArriveIsOvertaken` shows what is left. The tester's script is right in all 80 rounds, with pipelines of 300 KB to 3 MB.

## A second reading

**The proof stands for a program that is out of sight,** so that is now [a limit](../../docs/limits.md#a-hang-up-that-is-still-crossing-a-network).
Refusing the late write is no way out. It may arrive well before its connection's end, and is then just a write of a program that is still there. Refusing every peer that is out of sight would forbid the proxy to programs that always read their replies.
The same holds if the proxy's own socket is full: a loader that has gone looks like one that will send for ever. The old write was never answered, so the history stays linearizable.
The old test raced a full buffer, and so could assert nothing. The new one plays the proof's bytes.

It does not cover a local program on a kernel that does not answer, since `/proc/net/tcp` would show that socket's state.

## A kernel that does not answer

**Fix.** Before it listens on TCP, the proxy makes a connection to itself and asks about it. If the kernel does not answer, or gives no window, the proxy does not start, and names `unix:PATH`.

| option | why not |
|---|---|
| Read `/proc/net/tcp` when the proxy cannot drain | Small writes hide a hang-up with no buffer full, so it would have to be read at almost every arrival. It lists every socket, and has no window |
| Before Linux 5.4, ask about every connection before each command | It helps only kernels that have `tcp_diag`, costs some microseconds for each connection, and there was no such kernel to try it on |
| Refuse only local connections | A local program can bind any of the machine's addresses, and the error would come at the first call instead of the start |

**Cost.** On such a kernel, or in a sandbox without `sock_diag`, a program that cannot use a Unix socket cannot use the proxy. Nor can one on another machine, which gains nothing by that.

**Test.** `proxy.TestOnlyAUnixSocketIsOpenedOnAKernelThatWouldHideAHangUp`. The real proxy was also started under a filter of system calls that refuses netlink sockets. No old kernel was tried.
