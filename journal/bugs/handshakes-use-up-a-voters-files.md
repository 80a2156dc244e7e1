# Handshakes used up a voter's descriptors

**Found by** an independent tester of assumptions about Linux (a model).

**How it showed.** Under a hard limit of 1,024 open files, a thousand unfinished handshakes unseated all five voters.

**Cause.** Under a low limit the reserve was halved, and the bounds that it must cover were not.

**Fix.** A voter refuses to start with fewer than 4,096, which is the kernel's own default for the hard limit.

**Test.** `server.TestNoLimitOnFilesIsAcceptedThatHandshakesCouldUseUp`.
