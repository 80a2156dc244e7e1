# A port that was open on loopback served any host name

**Found by** an independent tester of suspected bugs (a model). No browser was used.

**How it showed.** With the `Host` that a browser sends to a site whose name points at 127.0.0.1, a gateway gave and deleted a record, and a voter gave its status.

**Cause.** Only `muster page` checked that header.

**Fix.** Every HTTP port that is on loopback with no TLS or credential makes one check. It allows `localhost`, IP addresses, which no site can point elsewhere, and the host of a gateway's `--api-root`.

**Cost.** A reverse proxy that passes on another name gets 403.

**Tests.** `web.TestAnOpenLoopbackPortRefusesForeignNames` and `udsf.TestEveryOpenPortRefusesForeignNamesAndLongHeaders`.
