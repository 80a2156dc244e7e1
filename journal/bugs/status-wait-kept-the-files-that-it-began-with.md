# `status --wait` kept the files that it began with

**Found by** an independent tester (a model), on a Kubernetes cluster, at `6ff1c2a0`.

**How it showed.** Begun in the operator's pod just after `site return`, it failed with "a site is lost", though a fresh `status` passed.

**Cause.** It read the folder once, before the kubelet had passed on the new record.

**Fix.** It reads the folder again for each look, as `status --watch` does.

**Cost.** That read.

**Test.** `TestAWaitGoesByTheFilesThatArriveMeanwhile`.
