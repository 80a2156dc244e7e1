# Many expiries in a quiet group deposed its leader

**Found by** one of the project's own tests or drills.

**How it showed.** `TestNoCrowdHarmsAnotherUser` met an election at every try. Its attacks follow from a seed and the table of commands, which has grown, so its first seed now names a new one:
100,000 keys expire at once while a crowd is still connecting. `6876a3c` fails that attack too.

**Cause.** A leader with no requests for a while is *idle*, and sends a heartbeat only every 300 ms. One that begins many rounds is *busy*, and tells its followers to campaign after 140 ms of silence.
Rounds that only expire sessions made it both. When the last key had expired, it fell silent for 300 ms, and was replaced.

**Fix.** A leader slows its heartbeats only once it is no longer busy.

**Attempts that failed.** The crowd looked like the cause, and it was not. Profiles showed a leader that was mostly asleep, and a watchdog found no long turn of its loop.

**Cost.** A few more heartbeats after a burst of expiries.

**Test.** `timers.TestALeaderThatIsSuspectedQuicklyNeverSlowsItsHeartbeats`. The test of crowds is unchanged, and passes.
