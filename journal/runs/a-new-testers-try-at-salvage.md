# A new tester's try at salvage and lost consumers

A model that had not written them read and ran `908d6928`, `338b825e`, `e798b343` and `3ed81097`, on a machine whose load was 200 to 700. What broke is with [the rollbacks](../bugs/a-rollback-across-two-moves-lost-sessions.md) and [the consumers](../bugs/every-later-consumer-is-told-of-a-loss.md).

| tried | outcome |
|---|---|
| 300 fresh seeds each of `TestRandomRollbacksOfWitnesses`, `TestRandomRestores` and `TestRandomMoves`, from 9100001, 9101001 and 9102001 | One failed, and [the referee was wrong](../changed-tests/a-move-is-refused-while-its-source-awaits-it.md) |
| A shrink under TLS and a password, with 400 sessions of 50 KB on the retired group's disks. The founder was killed three times during the confirmed command, and the command twice | No attempt founded an era. The sixth kept all 400, with higher fences |
| Two of those had aliases that sessions of a healthy group had since taken | The later sessions kept them, and the command said so |
| One had been deleted, and one owner unfenced, after the copy | Both came back. The plan now warns of that |
| An exchange under voters of `edbca18c`, which then ran this build at level 6 | All keys were kept, and the data voters then went back to `edbca18c` with them |
| A restore into a fleet that was formed again with the same keys | The lost consumer was told. It is now a test |

**By reading only.** Files of one epoch rank by their last entries. So one from a trial, or from a fenced era with a higher term, beats the true log. The plan shows that entry, and the manual says to give no such disk.
A source that was recovered on less, and then latches again, has a log that outranks the better file.

**Not tried.** Streams on Kubernetes, and one alias on two sessions that are both salvaged.
