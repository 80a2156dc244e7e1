# A withdrawn token key still opened the gateway

**Found by** an independent tester of suspected bugs (a model).

**How it showed.** Twenty seconds after the file of `--token-key` was replaced, the old key's token got 200, and the new key's 401.

**Cause.** That file was read once, and so were those of `--client-ca` and `--server-ca`. A caller's certificate was also judged only at its handshake, so an open connection outlived it.

**Fix.** All three are read again when a second has passed, and remembered tokens go with their keys. Each request's certificate must still be current, and end at a present authority. A file that is missing or empty trusts nobody. Keeping its last good content, as for the gateway's own certificate, would ignore an operator who empties it after a theft.

**Cost.** A file that is rewritten in place can refuse callers for that moment. A connection to a callback or the NRF is judged only when it is made.

**Tests.** `udsf.TestAWithdrawnTokenKeyOpensNothing`, `udsf.TestAWithdrawnAuthorityLosesItsOpenConnections` and `udsf.TestANewAuthorityOfServersNeedsNoRestart`. The tester's tokens had no audience, which alone now refuses them, so its script was rerun with one.
