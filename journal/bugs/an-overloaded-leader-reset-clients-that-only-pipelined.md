# An overloaded leader reset clients that only pipelined

**Found by** an independent tester (a model).

**How it showed.** 4,000 connections each sent 100 `SET`s of 1 KiB, and read every reply. The leader reset 26,000 to 60,000 connections in 15 s.

**Cause.** It read each pipeline whole before it found that the first command had no room. The rest counted as the client's memory, of which there was then too much.

**Fix.** Commands that have been read and must wait are a resource of their own (`frontend/unread.go`). Once a user has a quarter of the clients' buffers in those, its inputs of over 4 KiB stay in their sockets, in order of arrival.
A connection that is resumed now uses up what it has before it is read again. The tester's script has no reset, and saves about 150,000 writes a second.

**What failed.** At first newcomers only had a lower limit than those that were waiting. But memory is freed in the middle of a pass over the queue, so those at its end overtook the rest. Now one that is passed over holds back all behind it.
Reading only a few KiB of each connection was not built: TLS gives 16 KiB at the least, and 10,000 of those do not fit a small voter.

**Cost.** A resumed connection's commands can make two requests where they made one. While the limit holds, each arrival costs a system call more.

**Test.** `frontend.TestPipelinesThatHaveNoRoomWaitInTheirSockets`.
