# A hung-up fence with a short TTL took sessions that were created later

**Found by** an independent tester (a model), on real processes.

**How it showed.** A program hung up during a paced `OWNER.FENCE` with a `TTL` of a second and an heir, and again during its repeat. The fence expired in a group where it had ended, and the owner created sessions there. The repeat then handed them to the heir. A move had the same effect as the repeat. Release 7 kept the order.

**Cause.** [Two rules](a-hang-up-in-a-take-over-stopped-the-proxy.md) let a command pass a hung-up fence. Both assume that the owner stays shut out, and only one looked at the `TTL`.

**Fix.** One function, `lettingPass`, turns both on, and only for a fence that has no `TTL`, or one of over three times `--timeout`.

**Cost.** Every command waits for a shorter fence that was hung up on. A consumer of its handovers that writes through the same proxy can then miss events, as the known issues say.

**Test.** `proxy.TestNoCommandPassesAHungUpFenceThatMayExpireMeanwhile`.
