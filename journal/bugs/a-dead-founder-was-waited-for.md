# A dead founder was waited for

**Found by** the author of [a related fix](a-founder-that-reaches-no-witness-is-chosen-again.md) (a model), by reading. The simulator then showed it.

**How it showed.** Six roll calls had failed, and the seventh's founder was killed and stayed dead. The other four waited out the whole timeout, which had doubled each time, and then doubled it again.

**Cause.** A promiser probed a process of its roll call only when another claimed that slot.

**Fix.** It also probes one that has closed its links. If that is gone, it waits only the first timeout, about 4 s, and that lengthens no timeout which is already longer.

**What stays.** The roll call itself is lost, since its ballot names the founder. A founder whose host has gone dark looks like a slow one, which must be given longer each time.

**Cost.** One probe for each disconnection during a roll call.

**Test.** `TestNobodyWaitsLongForAFounderThatStaysDead`.
