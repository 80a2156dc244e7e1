# An unknown name logged in, and any issuer's token was accepted

**Found by** a model that read the documents. They admitted both.

**How it showed.** `AUTH reader` with the default user's password gave every right, though there was no such user. On loopback any password did, until the first user was added. The proxy ignored the name.
A gateway with `--token-key` took the tokens of any NRF that had the key.

**Cause.** Names were ignored before there were users, and that was kept for old programs. `--token-issuer` was optional.

**Fix.** A name must be a user's. The proxy takes `default`, or that of its own user. `--token-key` needs `--token-issuer`, in `udsf` and in `manifests`.

**Cost.** Programs that send a made-up name must change, as `muster bench` had to. So must gateways' flags.

**Tests.** `TestLoggingIn`, `TestAnUnknownNameDoesNotLogIn`, `TestATokensIssuerIsAlwaysChecked`.
