# A `recover` sent its fence unsigned

**Found by** the author of [a fix](recoveries-one-by-one-lost-a-moves-sessions.md) (a model), whose test passed in the simulator and failed on real processes.

**How it showed.** A witness answered the command's Take with "that is not an operator's request about a record", and the command timed out. A pledge fences a rival group with the same request, so such a recover or restore could not have finished either.

**Cause.** The command signed only the requests that always need an operator. The simulator signs all.

**Fix.** It signs every request but a Read.

**Cost.** None.

**Test.** `TestOneRecoveryOfBothGroupsOfAMoveKeepsItsSessions`.
