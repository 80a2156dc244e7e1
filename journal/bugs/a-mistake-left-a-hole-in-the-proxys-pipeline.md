# A bad `SESSION.ATOMIC` left a hole in its pipeline, and showed the prefix

**Found by** an independent tester (a model), on real processes.

**How it showed.** A `SESSION.ATOMIC` gave one alias to two sessions, and got `ERR not applied`, with the database's prefix in the text. Of 500 writes in the same packet, 133 were refused and the rest applied.

**Cause.** The proxy took every error of the Go client that quoted no voter for an outage. And an outage failed only the writes that had been read by then, so one that came at once missed those still in the socket.

**Fix.** Whatever the Go client rejects, other than the proxy's login, is an ordinary `ERR`, and stops nothing behind it. Every such text loses the databases' prefixes.
A failure now also covers the input that was waiting behind the failed command's.

**Cost.** A program that keeps writing without a pause gets `ERR not applied` until the proxy has caught up with it once.

**Tests.** `proxy.TestAMistakeThatTheGoClientFindsIsAnOrdinaryError` and `proxy.TestAFailureCoversTheWritesThatWereWaitingToBeRead`.
