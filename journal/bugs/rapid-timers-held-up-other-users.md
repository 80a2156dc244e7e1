# One user's rapid timers held up the others

**Found by** an independent tester (a model).

**How it showed.** Beside thousands of timers at `EVERY 10`, another user's writes took three to five times as long. Its timers also waited for a whole pass over those.

**Cause.** All timers were in one queue, whose share of the time grows when it is late. Such timers ask for more than a group can fire, so it was late for ever.

**Fix.** From feature level 8, sessions with a timer that repeats more than once a second have a second queue, which gets what the first leaves. Once they ask for over 50,000 a second, that share shrinks in proportion, down to an eighth.

A lone writer's median and p99 in milliseconds, from one run each, with five voters on four cores of a busy machine:

| sessions at `AFTER 10 EVERY 10` | before | after |
|--:|--:|--:|
| 0 | 1.2, 1.9 | 0.8, 1.5 |
| 2,000 | 3.2, 10.4 | 0.9, 4.3 |
| 19,000 | 3.4, 12.6 | 0.8, 2.5 |
| 200,000 | 4.3, 13.4 | 0.9, 5.9 |

| option | why not |
|---|---|
| a smaller share for all timers | [tried](../open-bugs-of-the-store.md): it makes expiries late |
| a smaller share for rapid timers, always | 500 of them are within what release 7 documents, and would be late |
| a smaller share while their queue is late | after an outage, a load that fits the full share would stay late for good |
| a queue for each user | the store knows no users |

**Cost.** Rapid timers that ask for too much make up to eight times fewer events, each with a greater count. That falls on every user's rapid timers, and those that have yet to begin count too.
Over 50,000 sessions whose timers repeat every second can still fill the first queue, which costs a writer what the table shows before the fix.

**Test.** `session.TestRapidTimersHoldUpNoOthers`.
