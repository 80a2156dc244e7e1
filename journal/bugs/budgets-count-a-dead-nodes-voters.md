# The disruption budgets counted a dead node's voters

**Found by** the first run of the manifests on real kubelets.

**How it showed.** Twelve seconds after a node had died, a drain took two groups down to three voters.

**Cause.** Kubernetes calls a silent node's pods ready for about 50 s.

**Fix.** Two webhooks ask the voters before each eviction. They cost two small pods and one cluster-wide object. [The lab's entry](../kubernetes-lab.md) has the options.

**Test.** The scene "lose a node" of `TestFaultsOnTheHostsNetwork`.
