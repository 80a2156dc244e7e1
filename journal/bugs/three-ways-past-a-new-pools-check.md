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

## Three more

A later tester (a model) showed the first two on real processes, and found the third by reading.

| cause | fix | cost |
|---|---|---|
| A voter made its check before a `MULTI`, and so missed a `DEL` inside it | From feature level 8 it refuses a pool of addresses there, as the proxy does | Release 7 allowed that |
| A pool's own strays never counted. With another IPv6 prefix length they have other aliases, and overlap the new values | They count unless the form is the same | Such a change waits for the old sessions to end |
| A leader skipped the check for a pool that existed, though another connection's `DEL` could be ahead in the log | The op then has `IfPresent`, and so creates nothing | That race gets `ERR` |

To ask every group for an existing pool too would have kept every program that creates its pools at start-up from starting while one group is down.

**Tests.** `frontend.TestATransactionCannotCreateAPoolOfAddresses`, `session.TestAPoolsOwnStraysCountIfItsPrefixesGetAnotherLength` and `frontend.TestAPoolThatIsDeletedByAnotherIsNotCreatedAgainUnchecked`.
