# Another instance could not repeat a write with its ID

**Found by** an independent tester (a model).

**How it showed.** One instance handed a session over under a `client.ID`. Another made the same call to learn the outcome, and got `ErrRejected`, though the write had been applied. A restarted instance, which has a new name, met the same.

**Cause.** With `Options.Owner` each process adds its own name as `IFOWNER`, and that counted among the arguments that a repeat must match.

**Fix.** From feature level 8 the hash of the arguments leaves `IFOWNER` out, in the parts of a `SESSION.ATOMIC` too. A repeat is compared with the hash of each level, since its first attempt may be from before the upgrade.

**Cost.** A write that has both an ID and `IFOWNER` is encoded once more on each voter, which copies its value.

**Test.** `session.TestAnyProcessCanRepeatAWriteThatNamedItsWriter`.
