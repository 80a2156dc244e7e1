# An overload outlasts the stall that caused it

**Found by** [timing 791258ae beside the release](../runs/against-939c3e24.md). It was never released.

**How it showed.** One group with 8 clients at 180,000 commands a second had a write p99 of 13 to 246 ms, and once 5,014 with 31,705 calls refused. At 300,000 it answered about 40,000, with its leader mostly idle.
Stopping the leader for 60 ms set it off, and it then never ended.

**Cause.** A temporary build printed each stage's times every second. The leader stayed "overloaded" with its budget full, answers in 9 to 13 ms, and half its time unused. Three things kept each other going:

1. **A voter that was catching up counted as overloaded,** after three intervals in which any command had lacked room.
2. **A refusal closed the client's window to what was still in flight.** It is the end of a burst that is refused, and replies keep their order, so that was nothing. The window fell from thousands to one probe in 150 ms, and the next burst gathered meanwhile.
3. **A call that was held back cost more than one that was served.** It had a goroutine, a timer, and a `select` on channels that all shared. The generator went from 10 µs a command to 25 or 30, and could no longer catch up.

**Fix.**
- Held calls wait in a list in their group, from which the connection takes them as it does queued ones. The watchdog fails those that have waited too long. That also removed a pair of calls from each of the three ways to make an attempt.
- One round trip at most halves a window. Half a second after the last refusal, it doubles with each.
- A voter is overloaded only if its unread input would take 50 ms and has not shrunk for three intervals, or if room has been lacking for half a second. It asks the kernel how much is unread, and only while room is lacking.
- So a flood from very few clients, whose excess waits in their own queues, can take half a second to be noticed. An emergency call now passes such a queue.

**Each change by itself.** These ran on an otherwise idle machine with 32 EPYC cores: `tools/measure/targets.sh peak`, for 3 to 6 s. The first two changes were made together. Each figure is one run, and the last column is from another sitting, with [later rounds](../round-interval.md).

| | before | the client's changes | and the voter's |
|---|---|---|---|
| 180,000, with a stop of 60 ms: write p99 in that second and the next, ms | failures to the end | 102, 26 | 148, 107; 98, 14; 102, 13 |
| calls that failed | 46,189 | 0 | 0, 0, 0 |
| attempts refused, with the loading of the sessions | 66,526 | 9,465 | 12,500; 0; 0 |
| 180,000, with no stop: write p99, ms | 20, 31, 5,014 | 23, 348 | 12.2, 11.6, 12.0 |
| answers a second at 300,000 | about 40,000 | 295,000; 296,000 | |

The three runs with a stop in the last column also had [more helpers](../io-threads.md#where-the-time-goes), which were not kept. The 348 ms was a stall after which creates waited 786 ms behind the other priorities, and led to the voter's change.

**What it costs.** A burst that drains within half a second is now served whole, so an emergency call on the same connection waits for its part of it. The outside check's flood was such a burst, and [has gained a lasting one](../changed-tests/a-flood-that-lasts.md).

**What was rejected.** Requiring the unread input to *grow*: full socket buffers hide the growth in a real storm. They can hide the shrinking too, which may be why one stop in three still caused refusals.
A longer time to catch up would have delayed every storm whose first interval is slow.

**Wrong guesses.** The budget was the first suspect, but it was hardly cut. And the audit's many `ErrOverloaded` in resizes are most likely something else: its client has `MaxCalls` of 80, which [calls for a frozen hash slot can fill](../resize.md). That is from reading, and was not tested.

**Tests.** `TestABusyVoterThatIsCatchingUpRefusesNothing` has 1,031 refusals under the old rule. `client/throttle_test.go` was rewritten with the throttle.
