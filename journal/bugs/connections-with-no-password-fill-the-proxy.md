# Connections with no password filled the proxy's buffers

**Found by** an independent tester of the connectors (a model).

**How it showed.** Sixty connections never logged in, and left their `NOAUTH` replies unread. Those took 247 of the 256 MiB, so the proxy closed a program that had logged in, for one large `MGET`. Such a connection also outstayed the 10 s for a login.

**Cause.** Before a login only a command's size was bounded, and the 10 s were only a deadline for reading. Such connections could also take every place in `--max-clients`.

**Fix.** Until it logs in, a connection has 1 KiB for replies and a buffer that does not grow, and is not read ahead. A timer closes it. At `--max-clients` the oldest of them makes way for a new connection.

**Cost.** At `--max-clients`, an honest login can be cut off by a newer one.

**Tests.** `proxy.TestAConnectionWithNoPasswordHoldsLittleAndNotForLong` and `proxy.TestAConnectionWithNoPasswordMakesWayForANewOne`.
