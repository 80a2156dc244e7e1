# A stock client's own relay can deliver an attempt after its ID is forgotten

**This bug is open.** A load balancer or a sidecar freezes with an attempt inside. The client repeats the write elsewhere, the ID is forgotten, and the relay wakes and delivers it. A client's own process can do the same.

**Why no voter can fix it.** The relay may open its connection only after it wakes. The voter then gets the same bytes, on an equally new connection, as for a first attempt that was just sent.
Telling them apart takes either a time in the request, which is `CLIENT DEADLINE`, or remembering every ID for ever.

**What was considered.** Refusing a write with an ID after a long silence on its connection would cover only a relay that had already connected. It would also give errors to idle clients with no fault at all.
[The other places where an attempt can wait](../docs/design.md#every-write-applies-once) are closed.

**Test.** `frontend.TestOpenBugAStockClientsRelayCanDeliverAnAttemptAfterItsIDIsForgotten`.
