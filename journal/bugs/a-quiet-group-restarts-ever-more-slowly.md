# A quiet group restarted more slowly every day

**Found by** an independent tester of receipts and old logs (a model).

**How it showed.** After days of one write a second, a group with one key took 18 to 59 s to restart, and three times its usual memory.

**Cause.** A leader logs a record of progress in each second that has a write. Only bytes brought a checkpoint, so a log gathered 300,000 of them, and every step of a restart parsed them all.

**Fix.** Configuration entries bring a checkpoint too: 2,048 of them, and 8,192 more for each GiB of sessions. Those of a kept log count. That also bounds what a survey leaves in a member's memory.

**Not chosen.** Caching the parsed roster, which would have left the memory and the first parse unbounded.

**Cost.** A small, quiet group writes a snapshot every 35 to 50 minutes. A log that is old already makes one more slow restart.

**Test.** `TestAQuietGroupDoesNotGatherRecordsOfProgress`.
