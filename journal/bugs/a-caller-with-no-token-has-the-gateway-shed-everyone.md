# A caller with no token had the gateway shed everyone

**Found by** an independent tester of the guards (a model).

**How it showed.** Beside 18 connections with an unsigned token, every emergency read got 503, and callers were told to cut their traffic by 95%.

**Cause.** A request entered the gate, at the priority that it claimed, before its token was checked. Its 401 quoted the token, and kept that place until the caller took it.

**Fix.** The token and its scope are checked before the gate, and the parser's error is cut short. A stranger also [gets only one request](a-caller-with-no-credential-exhausts-an-http-port.md).

**Cost.** A wrong path with no token gets 401, not 404.

**Test.** `udsf.TestARefusedTokenNeverReachesTheGate`.
