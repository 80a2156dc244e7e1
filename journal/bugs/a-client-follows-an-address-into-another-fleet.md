# The client followed a reused address into another fleet

**Found by** an independent tester of faults in the field (a model).

**How it showed.** A voter of a second fleet started at a dead leader's address. The proxy read that fleet's values, and stored a confirmed write there.

**Cause.** Only a certificate tied a connection to a fleet.

**Fix.** `INFO fleet` gives the fleet's name. The client keeps the first that it hears, asks on every connection before any call, and drops one that names another. So does package `goredis`.

**Cost.** One more command in a connection's first round trip. A client must be restarted to use a new fleet at the old addresses, as with TLS. Voters of older builds state no name, and stock clients do not ask: those still need TLS or passwords.

**Test.** `TestAClientDoesNotFollowAReusedAddressIntoAnotherFleet`.
