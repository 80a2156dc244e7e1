# The default user's connections outlived its password

**Found by** an independent tester of the documents (a model).

**How it showed.** After `rotate password finish`, a connection that had logged in with the old password kept every right until its voter restarted.

**Cause.** The default user was exempt from the check that closes a named user's connections.

**Fix.** The exemption holds only where no password is needed.

**Cost.** A client that still has the old password fails at `finish`, and not at its next reconnection.

**Test.** `TestTheDefaultUsersConnectionsEndWithTheirPassword`.
