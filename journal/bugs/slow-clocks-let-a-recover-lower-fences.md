# Slow clocks let a `recover` lower the fences

**Found by** an independent tester of the core (a model).

**How it showed.** A group had lost its disks and its records, and was recovered on three slots. Two had clocks that were an hour slow, and the operator's was right. A key's new fence was 3.6 billion below its old one.

**Cause.** The founding numbered fences by the promisers' median. The command left its own clock out of the horizon of IDs too, as a fast one, and said nothing.

**Fix.** A `recover` that goes by clocks is refused if the operator's is over a minute ahead of most voters', as a `restore` already was. Within that minute, the founding takes the later of its own date and the one that set the order's horizon.

**What failed.** The second half alone, which the tester had suggested, since the order had the slow time too.

**Cost.** In that case the operator must correct a clock first.

**Test.** `TestSlowClocksLowerNoFenceInARecoverWithoutRecords`. The tester's script now stops at the refusal.
