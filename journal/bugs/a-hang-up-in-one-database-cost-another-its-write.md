# A hang-up in one database cost another its write

**Found by** an independent tester (a model), on real processes.

**How it showed.** A program in database 0 gave up on `[KEYS x, INCR n]` in a pause. Database 1's first `INCR n` got `ERR RESENT`. That of database 2, whose program hung up too, was dropped unseen.

**Cause.** The survey of a departed connection's input took a fingerprint of each write for every database, since the input might select another.

**Fix.** The survey starts from the connection's database and follows its `SELECT`s. It still takes the hash slots of every database, which can only make a command wait.

**Cost.** None.

**Test.** `proxy.TestAWriteThatWasGivenUpCountsOnlyInItsOwnDatabase`.
