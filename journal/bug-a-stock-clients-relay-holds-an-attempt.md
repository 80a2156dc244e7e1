# A stock client's own relay can deliver an attempt after its ID is forgotten

**This bug is open.** A load balancer or a sidecar freezes with an attempt inside. The client repeats the write elsewhere, the ID is forgotten, and the relay wakes and delivers it. A client's own process can do the same.

**Why no voter can fix it.** The relay may open its connection only after it wakes. The voter then gets the same bytes, on an equally new connection, as for a first attempt that was just sent.
Telling them apart takes either a time in the request, which is `CLIENT DEADLINE`, or remembering every ID for ever.

**What was done.** A write with an ID is [refused after a long silence on its connection](bug-a-flapping-link-holds-an-attempt.md). That covers a relay that had already connected, unless it delivers a read by itself first.
[The other places where an attempt can wait](../docs/design.md#every-write-applies-once) are closed, apart from [two on the way to the proxy](bug-repeat-waits-in-the-proxy.md).
That rule was not given to the proxy, whose programs do not retry an error.

**Test.** `frontend.TestOpenBugAStockClientsRelayCanDeliverAnAttemptAfterItsIDIsForgotten`.
