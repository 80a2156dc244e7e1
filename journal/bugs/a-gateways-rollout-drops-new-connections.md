# A rollout of Nudsf gateways dropped new connections

**Found by** the first run of their manifests, by hand in `deploy/kubelab`. A gateway got SIGTERM, and closed its port, while the Service still sent it connections. Of 38 calls during one `kubectl rollout restart`, each on a new connection, one was refused and two timed out.

**The fix.** A `preStop` hook sleeps for five seconds first. It is the kubelet's own, since the image has no shell, and needs Kubernetes 1.30. Then none of 397 calls failed in two such rollouts, and none of 851 in a `muster upgrade --manifests` of the whole fleet.

**Test.** `TestAGatewayServesOnWhileItsServiceForgetsIt` checks only the manifest.
