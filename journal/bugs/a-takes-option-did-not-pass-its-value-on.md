# The option of a take did not pass its value on in a transaction

**Found by** an independent tester (a model).

**How it showed.** A transaction deleted one session, and created another with the first's `Taken.Option`. It got `ErrAliasTaken`, where `Alias(taken.Alias)` succeeded.

**Cause.** The client never evicts another key's reservation of a pool's value. It also did not ask who carried the value, and so could not see that the same transaction gave it up.

**Fix.** It asks, and still evicts nothing. That costs a write which fails in this way two more reads.

**Test.** `client.TestATransactionPassesAValueOnByTheOptionOfItsTake`.
