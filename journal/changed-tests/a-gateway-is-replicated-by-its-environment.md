# A gateway is replicated by its environment

`TestAGatewaysReplicasAreOneInstance` required the flag `--replicated` in the manifests, which [broke a rollback](../bugs/a-rollback-gives-gateways-an-unknown-flag.md). It now forbids the flag, and requires the variable that means the same.

A second reader (a model) found it as strict.
