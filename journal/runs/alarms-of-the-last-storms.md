# Alarms of the last recorded storms

A tester's recorder (a model's) ran six storms of resizes and faults on the product of `f66cea77`. Each raised one kind of alarm, and none was of a lost write.

| alarm | storms | verdict |
|---|--:|---|
| A barred owner barred its successor | 1 | [a bug](../bugs/a-barred-owner-barred-its-successor-in-a-restart.md), now fixed |
| Fences reported 34 to 50 sessions of about 60 | 4 | [a bug](../bugs/a-fence-counted-too-few-in-a-resize.md), now fixed |
| A session was read 0.8 s after the date of its `AT` timer with `EXPIRE` | 1 | the recorder asked too much |

A storm of disks and moves held, with porters forced. One of losses ended early: its script ran `recover --all` before a second group had latched, and did not run it again.

## The late timer
A fault held up the write that set the timer until 0.8 s after its date, and the read ended 10 ms after that write. A second case was alike, with 1.5 s and 6 ms.
The recorder counted from the date, though the timer did not exist yet. A leader logs a date at most every 10 ms, and the manual allows a timer about that much in an idle group.

With no fault, 200 keys of each kind were read in a loop:

| the write | its date | keys read after both the write and the date | the latest |
|---|---|--:|--:|
| `TIMER t AT ms EXPIRE` | a second ago | 177 | 9 ms after the write |
| the same | 30 ms ahead | 0 | |
| `SET` with `PXAT` | either | 0 | |

The manual now says that such a session can be read until its timer fires.

## Reruns
With four times the fences, the old client counted too few in two storms of four. The fixed one raised neither alarm of owners in ten.
One of those raised the timer's alarm for sessions that had been written in time. That was [a bug](../bugs/a-read-overtook-a-date-after-a-witness-outage.md), now fixed.
