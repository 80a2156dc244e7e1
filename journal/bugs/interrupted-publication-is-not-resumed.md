# A `resize` that died just after signing was not finished by running it again

**Found by** the outside review of `6876a3c`.

**How it showed.** Every repeat waited for voters that no host had been told to start.

**Cause.** A repeat found its folder as it should be, and so sent nothing.

**Fix.** A command that acts on voters begins by offering the folder's bundle again, if it finds a host that is behind.

**Cost.** None that we know of.

**Test.** `TestAResizeThatDiedBeforeItSentItsFilesIsFinishedByRunningItAgain`.

**A second reader** killed every command at many moments, and found the same fault in `user` and `rotate`. A removed user stayed in force while a second run said that there was no such user, and every `rotate` said to wait for files that nobody would send. Those and the `host` commands now offer the folder's files first: `TestAUserOrAKeyThatWasSignedAndNotSentArrivesWithTheNextRun`.
