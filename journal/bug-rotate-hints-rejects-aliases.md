# `rotate hints` succeeded though a serving host lacked the new key

**How it showed.** Until that host had the files, writes that added an alias across groups got `ERR that is not a token`.

**Cause.** The command put the key in use whether or not every voter had been told to accept it.

**Fix.** It stops between the two steps unless every voter answers with the first, or its HTTP and client ports both refuse connections. So do `host remove` and `rotate operator`, after they have revoked the host or replaced the key.

**Cost.** With a host that is silent, `rotate hints` and `rotate operator` need `--unchecked`. A host that serves on old files then rejects such writes, as before.

**Not done.** A token under an unknown key could get an error that clients retry. But a voter cannot tell it from a forged one, which must get `ERR`.

**Test.** `TestNoVoterIssuesTokensOfAKeyThatAServingHostLacks`.
