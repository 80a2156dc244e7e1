# One frozen hash slot stopped the events and listings of its whole source

**Found by** the outside review of `6876a3c`.

**How it showed.** A move's target went down. The healthy source answered `STALE` to every anchor, so `TakeOver` handed over none of its sessions.
A running consumer counted as inactive after 80 s, and missed events in a mass expiry.

**Cause.** The source's digest changes at the freeze, and no map shows that until the target has installed the parcel. A read that got `STALE` did not keep its consumer active.

**Fix.** While it has a frozen hash slot, a source also accepts the anchor that its own `SESSION.GROUPS` gives. A consumer's reads and acknowledgements are served as usual.
`SESSION.LIST` gives what the group serves, and `STALE` in place of the final cursor, so it never passes for complete. The Go client goes on from its last cursor when it tries that anchor again.
A consumer that gets `STALE` is kept active.

The Go client had a twin: it called an anchor stale by itself while its own write to the frozen hash slot was yet to be judged. A consumer no longer waits for that verdict. A listing still does.

Subscribing and unsubscribing still wait for the move, since the parcel may have left with the old list of consumers. So do `SESSION.SCAN`, and an acknowledgement with `ONCE`.

**Cost.** A listing during a resize may yield more sessions twice. No format changed.

**A second reader** found that this fix caused [a false report of a loss](acknowledgement-is-taken-for-a-lost-write.md), and that [a refusal of writes](sessions-expire-while-writes-are-refused.md) could still make a consumer inactive. Both are fixed, as is [a refused transaction that acknowledged events](a-refused-exec-acknowledges-events.md).

**Tests.** `frontend.TestAFrozenHashSlotStopsNeitherTheEventsNorTheListingOfTheOthers`, `frontend.TestEveryKindOfReadKeepsItsConsumerActiveForAMinute`, `test.TestAConsumerGoesOnThoughAFrozenHashSlotHasAWriteThatIsYetToBeJudged`
