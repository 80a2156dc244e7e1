# A command that lay across two pieces counted as two

**Found by** an independent tester (a model), on real processes.

**How it showed.** Of 300 small transactions that were resent through the proxy, five counted twice, with no error. And after `RPUSH l a <10 KB>` was given up, an honest `RPUSH l a` got `ERR RESENT`.

**Cause.** The survey of a hung-up connection's input ignored the framer's error. So it saw a command that lay across two pieces cut short, and then whole. The short form got a fingerprint, or spoiled its transaction's.

**Fix.** The survey takes only whole commands. Only the question whether some input has a write still counts a beginning.

A second tester (a model) found that it then skipped a command that is too big, and took the rest of that transaction for a whole one, whose honest twin was refused. A transaction with such a command, or one with too few words, now has no fingerprint, since it will be aborted.

**Cost.** None is known.

**Test.** `proxy.TestALongWriteThatWasGivenUpCountsOnlyAsAWhole` and `proxy.TestADoomedTransactionThatWasGivenUpRefusesNoOther`.
