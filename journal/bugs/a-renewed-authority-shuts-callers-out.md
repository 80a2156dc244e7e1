# A renewed authority failed a request of each open connection to Nudsf

**Found by** an independent tester of the clients and connectors (a model).

**How it showed.** The file of `--client-ca` got a new certificate for the same key. An open connection then got 403, and was closed. That was seen once, and only the test below has checked the fix.

**Cause.** A connection keeps its first chain, and the check of each request wanted that very root.

**Fix.** A chain that ends at no present root is verified again.

**Cost.** One verification for each request of such a connection.

**Test.** `TestARenewedAuthorityStillVouchesForItsCallers`.
