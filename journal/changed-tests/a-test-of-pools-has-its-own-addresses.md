# A test of pools has its own addresses

`client.TestReadyValuesEndWithTheirPool` leaves a session with an address that its pool has lost. A new pool is now [refused such an address](../bugs/one-address-goes-to-two-sessions.md), and other tests create pools with the same range in the same fleet.
Its first range is now drawn from the pool's random name. Its steps and checks are the same.

**A second reader** (a model) finds it as strict as before, and that it hides no fault.
