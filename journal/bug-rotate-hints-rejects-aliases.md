# `rotate hints` succeeded though a serving host lacked the new key

**How it showed.** Until that host had the files, writes that added an alias across groups got `ERR that is not a token`.

**Cause.** The command put the key in use whether or not every voter had been told to accept it.

**Fix.** It stops between the two steps unless every voter answers with the first, or its HTTP and client ports both refuse connections. So do `host remove` and `rotate operator`, after they have revoked the host or replaced the key.

**Cost.** With a host that is silent, `rotate hints` and `rotate operator` need `--unchecked`. A host that serves on old files then refuses such writes.

**A second reader** took up what was left: Kubernetes, and `--unchecked`. The Go client's tokens all come from the fleet, so it now takes that error for `REVOKED`, and reserves again until the keys agree.
It does so only if no attempt can have been applied. `TestAWriteReservesAgainIfAGroupDoesNotKnowItsToken` checks both.

**Stock clients still got `ERR`.** A voter that lacks the key could not tell a good token from one for another alias, which must get `ERR`. That takes a checksum with no key, and older builds accept no more bytes.
They do accept hexadecimal in either case, so the case of a token's letters now carries the checksum. A token or a receipt that fits it, and no key, gets `TRYAGAIN`, if its issuer or this voter has ever known a change of key.
`REVOKED` would have been wrong: it promises that no other attempt at that write can succeed later, and one could once the key arrives.

That has a cost. In a fleet whose key has changed, about one mistaken token in 150 fits by chance, and gets `TRYAGAIN` in place of `ERR`. So does a forgery that computes the checksum, or a token whose key has been dropped for good.
None of them is applied. Tokens that an older build issues or checks get `ERR` as before.

**Tests.** `TestNoVoterIssuesTokensOfAKeyThatAServingHostLacks`, `frontend.TestAGoodTokenOfAKeyThatAGroupLacksGetsTRYAGAIN` and `frontend.TestInAFleetThatHasKeptItsKeyATokenForAnotherAliasAlwaysGetsERR`.
