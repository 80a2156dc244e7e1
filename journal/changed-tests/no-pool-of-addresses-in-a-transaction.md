# No pool of addresses in a transaction

Two cases of `frontend.TestANewPoolOfAddressesWaitsForEveryGroupsStrays` had a voter check for strays before a `MULTI`, and then create the pool or refuse. [That check missed a `DEL` inside the transaction](../bugs/three-ways-past-a-new-pools-check.md#three-more).

`frontend.TestATransactionCannotCreateAPoolOfAddresses` replaces them. It is stricter: such a transaction is always refused, and none of it is applied.

**Second reading** (a model): as strict. The refusal is demanded with no strays at all, and the transaction's `DEL` must not have applied.
