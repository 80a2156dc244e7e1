# A shrink never ended while keys kept expiring

**Found by** the outside review of `6876a3c`.

**How it showed.** With 4,000 expiries a second and a consumer that kept up, the last move of a shrink was `draining` until the command gave up. Backups were refused meanwhile.

**Cause.** The last freeze needs an instant at which no event is unacknowledged, and nothing stopped new ones.

**Fix.** When the consumers have acknowledged all that they owed at an earlier order, the leader holds log time for five seconds. Nothing comes due meanwhile, so the next order finds the feed empty.
A consumer that has gone never meets that condition, so it stops no expiry.

Sending the unread events with the last parcel was weighed, and not built. It needs a new format, and the target would have to know which consumer has seen which event.

**Cost.** The sessions of a group's last move may expire five seconds late, or a multiple of that with a slow consumer. No format changed.

**A second reader** reran the case that first showed the bug, and saw the test catch its mutant.

**Tests.** `sim.TestAGroupGivesAwayItsLastHashSlotsThoughSessionsKeepExpiring`, `sim.TestAMoveThatWaitsForAnAbsentConsumerDelaysNoExpiry`
