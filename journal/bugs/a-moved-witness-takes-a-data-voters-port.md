# A witness's voter that moved took a data voter's port, and failed its clients

**Found by** the audit, in seed 9401. We first took it for a mistake of the audit, which keeps asking every port that a data voter can have. But a client with an old map does the same.

**How it showed.** `GET` was answered with `ERR this is a witness`. `ERR` means bad input, so a client gives up the call. A test then showed that a grow onto that host is refused, since two voters' ports overlap.

**Cause.** `host remove` and `rebalance` gave every voter the port after its new host's last. The documents put the witnesses' ports below the base port, and a grow relies on that.

**Fix.** A witness's voter gets a port among the witnesses' own. And a witness answers clients with `CLUSTERDOWN`, after which they ask elsewhere, since an operator can still give it any address. The audit's check is unchanged.

**What failed.** Changing only the word. A witness sent eight errors unasked, which go-redis used up by repeating its greeting, and it then waited for the hang-up. Each command now gets its own.

**Test.** `TestAWitnesssVoterThatMovesLeavesThePortsOfAGrowFree`, `TestAScriptNeedsOneMoreLine`.
