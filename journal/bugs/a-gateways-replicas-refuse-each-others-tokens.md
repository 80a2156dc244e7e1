# A gateway's replicas refused each other's tokens

**Found by** an independent tester of assumptions about Linux and systemd (a model).

**How it showed.** The manifests' three replicas registered three instances at one address. A token for one of them got 401 from the other two.

**Cause.** Each chose a random instance ID. With one `--instance` for all, the first to stop deregistered the rest.

**Fix.** The manifests give them one ID, made from the fleet's name and namespace, and `--replicated`, with which a gateway does not deregister.

**Cost.** After the last replica stops, the NRF lists the instance until it misses the heartbeats.

**Tests.** `kube.TestAGatewaysReplicasAreOneInstance` and `udsf.TestAReplicaThatStopsLeavesItsInstanceRegistered`.
The tester's script was rerun with `--witnesses-share-hosts`, which its fleet now needs.
