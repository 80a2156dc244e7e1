# A stock client's own relay can deliver an attempt after its ID is forgotten

**Found by** a developer or a reviewer, during the work on a related bug. No closer record was kept.

This bug is open in part.

**How it shows.** A load balancer or a sidecar freezes with an attempt inside. The client repeats the write elsewhere, the ID is forgotten, and the relay wakes and delivers it. A client's own process can do the same.

**Cause.** A group remembers an ID only for a time, and a stock client's write does not say when it was sent.

**What was fixed.** A write with an ID was first [refused after a long silence on its connection](a-flapping-link-holds-an-attempt.md). Any command ended that silence, so a read that the relay delivered first hid it.
A pipeline that the voter itself read slowly, for a client that was slow to take its replies, hid any wait.

Now a write is as old as the backlog that it may be part of: see [the rule](../../docs/internals/exactly-once.md), which [the proxy shares](repeat-waits-in-the-proxy.md). A relay that wakes passes on what it holds at once, so all of that is refused.
Dating a write by the last reply on its connection would not do. The reply to a read can leave within a millisecond, and the next segment of a backlog may take a round trip or a retransmission.

**Cost.** After 100 s of silence, a read or a `PING` no longer saves a write with an ID that follows within a second from `TRYAGAIN`. A pipeline with IDs also gets it after keeping a voter busy for 100 s.
Connections with `CLIENT DEADLINE`, such as the Go client's, are not affected.

**What is left, and why no voter can fix it.** The relay may open its connection only after it wakes, or pause for a second between two commands, or be on the machine of a proxy, which believes local silences. Take two runs, in each of which a group has applied a long series of writes with random IDs.
A new connection then brings a write with the ID *x*. In the first run *x* was in the series, so the write must not be applied. In the second it was not, so it must be. The bytes and their timing are the same,
so only the group's state can tell the runs apart, and it would have to do so for every *x*. A state of *n* bits cannot do that for more than about *n* writes. That leaves four ways out:

| way | why it is no fix |
|---|---|
| remember for longer: a short hash of each ID, or each session's last few IDs | That moves the limit, and the relay may be frozen for longer. The held attempt does harm just when later writes have pushed it out. `id_window_seconds` already buys a longer memory |
| a filter that never forgets, and refuses what it may have seen | It fills up, and then refuses every write. At 2,000 writes a second, 64 MiB would refuse one new write in fifty after nine hours |
| refuse a write once, so that its client shows that it is still there | A stock library can only send the same bytes again. The relay may hold several attempts, and deliver them in just that way |
| refuse every write with an ID that comes with no deadline | No stock library could then repeat a write safely, and programs would drop their IDs. The relay would deliver those writes just as late |

Whether the session has changed since the attempt was sent cannot be known either, unless the write says which state its sender saw. So the request must carry a time or a version, which `CLIENT DEADLINE` and `IFVERSION` do.

**Two longer memories were built, and dropped.** Each had 8 MiB of data beside the replies, and refused a write whose ID it knew. Each made the open bug's test pass, since that has only one write. Then a store was given 2,000 writes for each second of log time:

| memory | result |
|---|---|
| the hashes of the last 500,000 to 1,000,000 IDs | An attempt that had been held for nine minutes was applied twice. `id_window_seconds` gives up to an hour |
| a Bloom filter of all IDs | Nothing was applied twice. It refused 262 new writes in the first half hour, and one in ten in the fourth |

With the hashes, the first release's log no longer replayed to the same state, so they would also have needed a feature level.

**A second reader** built those, and found that [a slow link hid a backlog](a-slow-link-hides-a-backlog.md).

**Tests.** `frontend.TestAWriteWithAnIDIsAsOldAsTheSilenceBeforeIt` and `frontend.TestAWriteWithAnIDIsAsOldAsThePipelineBeforeIt`, and `frontend.TestOpenBugAStockClientsRelayCanDeliverAnAttemptAfterItsIDIsForgotten` for what remains.

**Closed by [dated IDs](../dated-ids.md),** which replaced the guessing of age described above, and its tests. `frontend.TestAnAttemptThatWasHeldUntilItsIDIsForgottenIsTooLate` fails without them.
