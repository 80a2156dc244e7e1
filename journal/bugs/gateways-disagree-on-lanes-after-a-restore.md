# After a restore, gateways disagreed on the lanes, and reordered notices

**Found by** an independent tester of the connectors (a model).

**How it showed.** One gateway had run since before a restore into a larger fleet. After a callback's outage, all ten records had their notices out of order.

**Cause.** The number of lanes was read only at the start.

**Fix.** It is adopted whenever the settings are checked, and each page of events [follows such a check](a-record-written-as-a-restore-ends-is-never-found.md).

**Test.** `udsf.TestAGatewayAdoptsTheLanesOfRestoredSettings`.
