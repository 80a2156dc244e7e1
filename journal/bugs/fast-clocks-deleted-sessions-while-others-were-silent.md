# Fast clocks deleted sessions while other voters were silent

**Found by** an independent tester of the core (a model).

**How it showed.** A leader with a fast clock woke from a pause of 35 s, and 20 of 20 keys that it confirmed with `PXAT` an hour ahead were gone at once. Two fast clocks ended sessions early while two other voters were paused or late.

**Cause.** [The median](a-leaders-fast-clock-deletes-live-sessions.md) was of the clocks heard in the last 30 s. That could be two of three, or the voter's own.

**Fix.** What ends a session goes by the third highest clock. An old reading still counts, but can only make that date earlier.

**Not chosen.** Refusing such commands until there are three fresh readings. A refusal from the parser would have to keep a pipeline's order and a transaction whole.

**Cost.** If two voters have never answered, one slow clock makes timers and absolute expiries late.

**Test.** `TestTwoFastClocksEndNoSessionEarlyWhoeverIsSilent`.

**Two more ways** were found by another tester of the core (a model), by reading. A voter with a fast clock took the latest date that its readings allowed, so slow links made expiries early by their delay. It now takes the earliest.
And two voters that had died with fast clocks outvoted two living ones for ever. With three fresh readings, the date of expiries is now never later than their median. `TestAVoterWithAFastClockEndsNoSessionEarly` shows both.
At first that held for four too, and a tester of the fix (a model) stopped all timers with two slow clocks and one dead voter. [That delay is now accepted](a-dead-voters-clock-deleted-live-sessions.md).
A clock that is fast by less than the delay of its links still cannot be told from a right one.
