# In the proxy, abandoned reads of a dead group stalled healthy keys

**Found by** an independent tester of the connectors (a model).

**How it showed.** A program sent `MGET`s over a dead and a healthy group, and hung up after a second. Other connections' commands on the healthy keys then took 6 to 10 s.

**Cause.** Every connection waited for all that a program had left, on all its hash slots, reads included.

**Fix.** Only writes are waited for. A read that is overtaken changes nothing.

An abandoned `DEL` over both groups still holds its healthy keys until it ends, as does an abandoned write that waits behind such a read.

**Test.** `proxy.TestOnlyTheWritesOfAProgramThatHasHungUpHoldUpOthers`.
