# A log file that could not be opened kept voters down

**Found by** an independent tester of faults in the field (a model).

**How it showed.** A rotation left one host's logs owned by root. After a power cut its voters never started, so no group restarted.

**Cause.** The supervisor gave up a start if it could not open the log.

**Fix.** It says so, and gives the voter its own standard error.

**Cost.** None.

**Test.** `TestAChildStartsThoughItsLogCannotBeOpened`.
