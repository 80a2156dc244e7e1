# A command that lay across two pieces counted as two

**Found by** an independent tester (a model), on real processes.

**How it showed.** Of 300 small transactions that were resent through the proxy, five counted twice, with no error. And after `RPUSH l a <10 KB>` was given up, an honest `RPUSH l a` got `ERR RESENT`.

**Cause.** The survey of a hung-up connection's input ignored the framer's error. So it saw a command that lay across two pieces cut short, and then whole. The short form got a fingerprint, or spoiled its transaction's.

**Fix.** The survey takes only whole commands. Only the question whether some input has a write still counts a beginning.

**Cost.** None is known.

**Test.** `proxy.TestALongWriteThatWasGivenUpCountsOnlyAsAWhole`.
