# A fleet for an application's tests
<!-- topic: the Go client -->

An application's tests need a Muster that they can start, fail over and throw away.

A fake would be a second implementation of fences, aliases and expiry, to be kept true. Voters inside the test's process would set its `GOMAXPROCS` and its garbage collector's limits, and cannot be killed or frozen.
Needing a `muster` program would make every user install one of the right version. So `clienttest` starts the test's own executable again as each voter, through the rig that our tests use.
