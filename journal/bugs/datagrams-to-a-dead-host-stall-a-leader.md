# Datagrams to a dead host stall a leader

**Found by** trying troubles from public reports on `939c3e24`.

**How it showed.** With two hosts of a subnet dead, and holders' syncs 20 ms slower, a leader paused for 545 to 938 ms.

**Cause.** Linux charges datagrams that wait for ARP to their socket. Once that was full, Go's write blocked the voter's loop.

**Fix.** A send never waits. That alone would drop the datagrams for live hosts too. So once 48 KiB are queued, a destination that has left eight sends unanswered gets four a second.
The socket also asks for a larger buffer. The longest pause was then 65 ms.

**What failed.** The first threshold was a quarter of the buffer. Where the system grants a large one, the queue still reached 423 kB.

**Test.** `routes.TestDeadHostsLeaveRoomInTheSocketForLiveOnes`, which models the queue.
