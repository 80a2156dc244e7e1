# A renewed authority shut Nudsf's callers out

**Found by** an independent tester of the clients and connectors (a model).

**How it showed.** The file of `--client-ca` got a new certificate for the same key. A caller that resumed TLS sessions then got 403 on every connection.

**Cause.** A resumed session keeps its first chain, and the check of each request wanted that very root.

**Fix.** A chain that ends at no present root is verified again.

**Cost.** One verification for each request of such a session.

**Test.** `TestARenewedAuthorityStillVouchesForItsCallers`.
