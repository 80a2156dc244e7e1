# Alarms of the last recorded storms (open)

**Found by** a tester's recorder (a model's), on the product of `f66cea77`. It ran six storms of resizes and faults, and each raised one kind of alarm. None was of a lost write. There was no time for a control or a fix, so a fault of the recorder is not ruled out.

| alarm | storms | what is known |
|---|--:|---|
| A barred owner's `FenceOwner` of its successor failed, and the successor then got `FENCED` | 1 | A group was crashing in a loop. By reading, the client adds `BY` only if `CLIENT LEVEL` says 8, and any voter answers that from its own store, even one that has yet to load it. To ask only a leader that serves may be the fix |
| Fences reported 34 to 50 sessions of about 60, with no attempt in doubt | 4 | Every session had gone to a successor. An attempt that failed may have handed some over without counting them |
| A session was read 0.8 s after the date of its `AT` timer with `EXPIRE` | 1 | Timers may be late, so the recorder may ask too much |

A storm of disks and moves held, with porters forced. One of losses ended early: its script ran `recover --all` before a second group had latched, and did not run it again.

**Test.** `frontend.TestOpenBugAVoterThatHasLoadedNothingTellsItsLevel` shows only that suspected cause.
