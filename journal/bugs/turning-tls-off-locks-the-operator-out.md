# Turning TLS or passwords off locked the operator out

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After `client_tls = "off"` and `apply`, `status` showed every voter as down, and `restart` refused.

**Cause.** Commands followed the setting at once, and voters only at their restart.

**Fix.** A request that is refused for want of either is sent again with both.

**Cost.** A refused request to such a fleet is made twice.

**Test.** `TestCommandsReachVotersThatStillDemandWhatFleetTomlHasTurnedOff`.
