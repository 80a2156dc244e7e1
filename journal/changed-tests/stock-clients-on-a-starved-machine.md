# Stock clients on a starved machine

`TestStockClientsSeeOnlyRedirectsDuringMoves` and `TestStockClientsSeeOnlyRedirectsInAResize` forbid [the refusals that an election causes](../crowded-tests.md#what-is-left). Two replacements were built, and **both were undone.** [A third](a-measured-stall-is-not-a-voters-fault.md) excuses only a measured stall.

- The first accepted a refusal that an election or a wait of a second explained. A second reader showed that it was not as strict: with every parcel delayed by 1.5 s, the old test of a resize failed for two clients of three, and the new one passed.
- The second also required one run in five with no refusal at all. That is running a test again until it passes, and it would hide a fault that slows only some runs.

`test/hostile` only says more when an attack causes an election.
