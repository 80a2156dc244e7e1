# Every roll call fails because its founder never hears of two promises

**Found by** the outside review of `6876a3c`.

**How it showed.** `sim.TestRandomMoves` failed with seed 71120019 at 6876a3c: five promisers waited for minutes, in one roll call after another.

**Cause.** A founder must have heard four promises at first hand, and each was announced once. In that run the founder, one of four processes of its slot, missed the notices of slots 1 and 4 in all six roll calls that were examined, and so ignored the order to begin. The timeouts doubled each time.

**Fix.** Promisers repeat their notices, and the coordinator its order, by [the general rule](outage-outlasts-its-fault.md). By then the founder has made links to the others. At 6876a3c the seed passes if the notices are repeated and the founder then obeys the order.

**Cost.** None beyond that rule.

**Tests.** `sim.TestAFounderThatOthersCannotDialHearsOfTheirPromises`.

**A second reader** read the repeats beside the rule that only the named founder may found an era, and found no way around it.
