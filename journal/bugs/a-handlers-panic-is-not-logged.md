# A handler's panic was not logged

**Found by** an independent tester of the connectors (a model).

**How it showed.** A timer with a bad offset made a gateway's handler panic. The caller got no reply, and the log said nothing.

**Cause.** Go's server logs panics along with failed handshakes, and gateways and voters keep that log at the level debug, so that strangers cannot fill it.

**Fix.** Every HTTP port logs a panic as an error, with its stack, at most once a second. A gateway also counts it. The request still gets no reply, since its write may have been made.

**Test.** `web.TestAPanicIsLoggedAndGetsNoReply`.
