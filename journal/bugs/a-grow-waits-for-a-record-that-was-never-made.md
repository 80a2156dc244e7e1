# A grow waited for a record that was never made (open in part)

**Found by** reading, and listed as a known issue. Seed 200017930 of `TestRandomMovesWithEvents` then met it at `92c72579`, with no crash at all: one witness was slow, and the roll call ran out of time.

**How it showed.** A resize brings a retired group back on its old disks. The founder makes one of its two records, and stops. The group latches, saying that a witness has lost its record, and every resize times out.

**Cause.** What an unfinished form leaves was recognised by its base, entry 1. On old disks the base is later.

**Fix.** A record that has had no note is in no set if its partner is missing from a witness that still has a record from before the retirement. A witness loses all its records or none, so the partner was never made, and the era never founded.
The next founder takes and deletes the leftover, as after an unfinished form. If the first founder is only slow, the ticket lets just one of the two create a record at the second witness. No format changes.

**Not chosen.** Letting `FoundingOrder` accept a lost record. That would be a lossy recover which nobody had confirmed, and would need a new field in the plan.

**What is still open.** A witness that is new to the group, or has lost its records since the shrink, cannot show that. `recover` is still the remedy.

**Tests.** `TestAGrowOnOldDisksGoesOnIfItsFounderDiesBetweenItsRecords`. [A wider rule](an-unfinished-shrink-holds-up-a-grow.md) has since replaced this fix.
