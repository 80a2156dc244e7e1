# One dead subscriber cost a healthy one its notices

**Found by** an independent tester of the connectors (a model).

**How it showed.** At 2,000 writes a second, the healthy one missed 30,000 to 48,000 of 120,000.

**Cause.** For each page of events the gateway listed every lane of the dead host, only to find it full. The feed fell behind, and the store dropped events.

**Fix.** A process believes for a second that a host is full in a lane.

**Cost.** A host that has just made room may lose notices, as `full`, for a second more.

**Test.** `udsf.TestAFullLaneIsNotListedForEachPage`.
