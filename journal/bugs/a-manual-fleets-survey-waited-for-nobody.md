# A manual fleet's survey waited for nobody

**Found by** [the audit](../runs/audits.md#seeds-from-9601), where five of seven calls of `recover` gave up on their survey. The simulator has now shown the same wait. That audit's logs are gone, so this cause is inferred for it.

**How it showed.** With `roll_call = "manual"`, answers came 12 s late for a while. Afterwards every voter answered at once, and a plan still took as long as a survey may. The audit's `--timeout 15s` leaves a survey 7.5 s.

**Cause.** Late answers lengthen surveys until there is a leader, an operator's to at most 10 s. A survey ends early only if it has no doubts, and that setting is itself a doubt.

**Fix.** If everyone has answered, and the setting is the only doubt, an operator's survey ends at its undoubled time. An automatic roll call would have begun on that evidence already.

**What stays.** With any other doubt it still waits up to 10 s, since a slow process may have the better disk. The default `--timeout` allows for that.

**Cost.** None.

**Test.** `TestAManualFleetsPlanWaitsForNobodyOnceAllHaveAnswered`.
