# Three ways led past a new pool's check

**Found by** an independent tester (a model), on real processes.

**How it showed.** Two live sessions got one address, in 3 of 3 tries for each way, despite [the check for strays](one-address-goes-to-two-sessions.md).

| cause | fix | cost |
|---|---|---|
| The proxy made no check in a `MULTI` | It refuses a pool of addresses there. A check before the transaction would miss a `DEL` inside it | Release 7 allowed that |
| `POOL.STRAYS` left out pools beyond the user's prefixes | It counts them all | A reader can learn which addresses are others' strays |
| The old pool's `DEL` was in a hung-up pipeline, in another hash slot | The check waits for departed writes in every hash slot | That wait |

**A fourth way.** IPv6 prefixes of another length were not counted. The range is now worked out in each length that has strays (`session.TestStraysAreCountedWhateverTheLengthOfTheirPrefixes`).

**Tests.** `proxy.TestATransactionCannotCreateAPoolOfAddresses`, `frontend.TestStraysAreCountedWhoeverLeftThem` and `proxy.TestARangeIsCheckedAfterTheWritesOfAProgramThatHasHungUp`. Each fails without its fix.
