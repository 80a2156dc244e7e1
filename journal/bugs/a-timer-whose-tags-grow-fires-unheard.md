# A timer whose tags grew when stored fired unheard

**Found by** an independent tester of the connectors (a model).

**How it showed.** A timer with 43 KB of XML in its tags ended with no notice, and nothing was counted.

**Cause.** `<` is stored in six bytes. The stored JSON was then held to the bound on a caller's, and dropped in silence.

**Fix.** Stored JSON is read with no bound, and whatever cannot be read counts as `unreadable`.

**Test.** `udsf.TestATimerWhoseTagsGrowWhenStoredIsHeard` and `udsf.TestAnEventThatCannotBeReadIsCounted`.
