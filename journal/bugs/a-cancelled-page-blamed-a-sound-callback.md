# A cancelled page blamed a sound callback

**Found by** a tester (a model).

**How it showed.** During a move, a Nudsf gateway logged "a callback has failed" with "context canceled", for a callback that never failed.

**Cause.** An error in one group's page cancels the posts of the other groups. The outbox took any end of a post's context for the host's slowness. By reading, it then also parked that host's notices untried for 30 s.

**Fix.** A cancelled post gives no warning, and a host is shunned only when its time has run out. The notice is tried again, as before.

**Cost.** A host that hangs may get one more page before it is shunned.

**Test.** `outbox.TestAHostIsBlamedOnlyIfItsOwnTimeRunsOut`. The tester's move was not run again.
