# A `resize` that died just after signing was not finished by running it again

**How it showed.** Every repeat waited for voters that no host had been told to start.

**Cause.** A repeat found its folder as it should be, and so sent nothing.

**Fix.** A command that acts on voters begins by offering the folder's bundle again, if it finds a host that is behind.

**Cost.** None that we know of.

**Test.** `TestAResizeThatDiedBeforeItSentItsFilesIsFinishedByRunningItAgain`.
