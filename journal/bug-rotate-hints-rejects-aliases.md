# `rotate hints` succeeded though a serving host lacked the new key

**How it showed.** Until that host had the files, writes that added an alias across groups got `ERR that is not a token`.

**Cause.** The command put the key in use whether or not every voter had been told to accept it.

**Fix.** It stops between the two steps unless every voter answers with the first, or its HTTP and client ports both refuse connections. So do `host remove` and `rotate operator`, after they have revoked the host or replaced the key.

**Cost.** With a host that is silent, `rotate hints` and `rotate operator` need `--unchecked`. A host that serves on old files then refuses such writes.

**A second reader** took up what was left: Kubernetes, and `--unchecked`. The Go client's tokens all come from the fleet, so it now takes that error for `REVOKED`, and reserves again until the keys agree.
It does so only if no attempt can have been applied. `TestAWriteReservesAgainIfAGroupDoesNotKnowItsToken` checks both.

**Still open** for stock clients: `frontend.TestOpenBugAGoodTokenGetsERRFromAGroupThatLacksItsKey`. A voter that lacks the key cannot tell such a token from a forged one, which must get `ERR`.
A checksum that needs no key would tell them apart, but older builds accept only today's length and bytes, and tokens cross groups, whose feature levels differ.
Going on with the old key for a minute would cover Kubernetes, but a host that catches up late would then issue bad tokens for a minute longer.

**Test.** `TestNoVoterIssuesTokensOfAKeyThatAServingHostLacks`.
