# The proxy's `MGET` showed a flag without its data

**Found by** an independent tester (a model), on real processes.

**How it showed.** One program set `data` and then `flag`. With a lost packet, another's `MGET flag data` gave flag 21 with data 0.

**Cause.** Each hash slot was read once, at its own time.

**Fix.** On an ordered connection, an `MGET` or `EXISTS` over several hash slots is read in passes, with versions, until they prove one instant: two passes that agree, or three in which only one hash slot changes.
After 64 passes it gets an error, which names the two ways out.

| option | why not |
|---|---|
| Treat it as pipelined `GET`s | That gives the order of the keys, so `MGET data flag` would still be wrong |
| Fall back to that after some passes | It would be wrong just when the keys are busy, and in silence |
| Compare values | A flag may be cleared and set again |

**Cost.** Two reads of each key, or three if any is absent, where there was one. `EXISTS` fetches values. A read of several hash slots that each change every round trip now fails, unless its connection is unordered.

**What remains.** An absent key has no version. So if two hash slots have no steady version, a key that is created and deleted again between two passes goes unseen, and the result may be of no one instant. Closing that needs a stamp from the voters for each hash slot.

**Tests.** `proxy.TestASplitReadGivesTheKeysOfOneInstant` and the two after it.
