# A take-over seated clones of running voters

**Found by** an independent tester (a model).

**How it showed.** `site lose` of the second zone was interrupted once the witnesses had forgotten their records. The first zone's hosts were cloned, and the command was run again. About half of the slots went to clones, and their originals were refused. No write was lost.

**Cause.** A voter whose records are gone gives up its incarnation, and its disk and its clone's are then equal. A survey broke that tie by boot keys. Any other roll call did the same.

**Fix.** Of equal disks, a survey prefers the process that remembers being the slot's voter, and then one at the voter's addresses. Every answer to a survey now has that memory.

**Cost.** About 200 bytes in each such answer.

**Tests.** `TestATakeOverSeatsTheVotersThatAttestAndNotTheirClones` and `TestARollCallSeatsTheDisksThatHaveStayedAndNotTheirCopies`.
