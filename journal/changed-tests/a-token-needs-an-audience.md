# A token needs an audience

`sbi.TestTokens` expected a token with an empty audience to be accepted. That was [a bug](../bugs/a-gateways-defaults-admit-too-much.md). It now expects 401 for an empty or a missing one, and keeps the old expectation for a gateway that is told to accept them.

A second reader (a model) found it stricter.
