# HTTP requests without a login take all of a leader's threads

**Found by** the outside review of `6876a3c`.

**How it showed.** A review pipelined `OPTIONS *` on 100 plain connections to a voter that required TLS and passwords. The leader answered over a million of them, used five cores, and was deposed.
A body in chunks of one byte was read for megabytes.

**Cause.** net/http answers that request itself, so our handler never closed the connection. Only connections with TLS had a limit on bytes.

**Fix.** Every request reaches the handler, and every connection is limited to 12 KiB until it is trusted. Only a user who may read the status is trusted on this port, since work there is charged to nobody.
Each such user gets 500 requests a second, because every voter's `hints.key` is such a login at every other voter.

**Cost.** A probe's headers may have 12 KiB, and not 16. A thief who floods with a voter's login slows the parcels of moves, which use the same login.

**Tests.** `TestAnHTTPConnectionWithoutALoginGetsOneRequestAndFewBytes` and `TestAnotherVotersLoginCannotFloodTheHTTPPort`.

**A second reader** found, by reading, that a request went on waiting for its turn after its connection had been evicted. A thief who sent each request on a new connection could so queue any number, and hold up parcels long after it had stopped.
A request that would wait for more than a second now gets 503 (`TestOneLoginsWaitingRequestsAreBounded`, which tests only that function). The rate is for one login at one voter, and 256 connections that each wait for their reply never meet the new limit.
