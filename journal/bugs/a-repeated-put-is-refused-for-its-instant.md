# The repeat of a Nudsf PUT got 403 though the write was made

**Found by** reading, and confirmed with `curl`.

**Cause.** A record's `ttl` and a timer's `expires` were checked before the idempotency key. A caller that repeated a short timer after a 504 was told that it was not allowed, though it had been set.

**Fix.** Before that refusal, the copy looks for an earlier one's success, as refusals after a read already did.

**Test.** `TestARepeatedPutSucceedsAfterItsInstantHasPassed`.
