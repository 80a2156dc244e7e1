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

**Keys that come and go** still went unseen, since an absent key has no version. A hash slot with such a key now counts as changing. If that makes two, the later passes also read `SESSION.STAMP`, which changes whenever the key is created.
A voter at first kept 4,096 stamps by a hash of the key, which was [too few](an-mget-of-absent-keys-was-refused.md). They are not replicated: a stamp begins at the store's counter, so another leader's, or another group's after a move, cannot hide a creation.
A stamp for each hash slot was not chosen, since two busy hash tags would then fail every read of their absent keys. A voter of release 7 has no stamps, and is read as before.
The first version asked such a voter again in every pass. That doubled each pass, and 1,138 of 4,454 reads of busy keys were refused on real processes. Real processes never showed the wrong answer itself, in 28,000 reads.

**Tests.** `proxy.TestASplitReadGivesTheKeysOfOneInstant` and those after it, and `session.TestAStampChangesIfItsKeyHasComeAndGone`.
