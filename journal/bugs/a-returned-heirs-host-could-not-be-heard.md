# A returned heir's host could not be heard

**Found by** an independent tester (a model), who set out to break [the rule that a take-over hears every heir's host](heirs-brought-a-zone-that-was-given-up-back.md#heirs-that-missed-the-take-over). That rule brought the bug, so no release has it.

**How it showed.** An idle heir's host in the first of two zones was marked lost, before the second zone was destroyed or on the advice of `site lose west`. That command then said "Start that host", and went on refusing once the host ran, even after `site return` of it. Only `recover --all` was left.

**Cause.** An idle host listens nowhere, so it is heard through a stand-in. A lost host is given none, and stand-ins that had a place were never placed again.

**Fix.** `moveToUnheard` moves a stand-in to each such host that is in service and has none. It takes one that answers, holds no seat and has applied nothing, and never the only process on another heir's host. The refusal names the `site return` if the host is marked lost. What counts as heard is unchanged.

With only that, one run in four on real processes seated the stand-in that was left behind, since a host keeps a process until another serves in its slot. It was gone after a power cut. So the command ends by giving such a slot to the new stand-in.

Two other designs were rejected by reading.

- A lost host could be given a stand-in. If it is really down, `recover --all` then lacks one of the witness's processes, which is what the mark is there to mend.
- The mark could excuse the host. That is the bug which the rule was made for.

**Cost.** A host that runs and is still marked lost takes a `site return`, and a second `site lose` of the zone.

**Tests.** `TestAnHeirsHostThatHasReturnedIsGivenAStandIn` and `TestAStandInThatWasMovedTakesItsSlotFromTheOneLeftBehind`.
