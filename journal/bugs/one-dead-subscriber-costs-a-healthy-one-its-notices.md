# One dead subscriber cost a healthy one its notices

**Found by** an independent tester of the connectors (a model).

**How it showed.** At 2,000 writes a second, the healthy one missed 30,000 to 48,000 of 120,000.

**Cause.** For each page of events the gateway listed every lane of the dead host, only to find it full. The feed fell behind, and the store dropped events.

**Fix.** A process believes for a second that a host is full in a lane. That alone did not do: on three busy cores the healthy one still missed 40,124.
Each page took several rounds, and so over the 50 ms beyond which the client kept pages at 100 events. With 500 ms for that, none was missed, but the feed ended 15,819 behind. So one search now also covers many chains.

**Cost.** A host that has just made room may lose notices, as `full`, for a second more.

**Test.** `udsf.TestAFullLaneIsNotListedForEachPage` and `udsf.TestPagesGrowThoughEachTakesSomeRounds`.
