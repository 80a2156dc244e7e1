# Damage to a live log went unnoticed

**Found by** an independent tester of suspected losses (a model), at `85a9e87a`.

**How it showed.** Each voter's open segment was damaged in turn, with a healthy `status` in between. After a restart no copy was sound, and `recover` lost every write from that point on.

**Cause.** A running voter reread only files whose times had changed. Appends hide that for the open segment, and decay changes no time.

**Fix.** Every four seconds a background job verifies the next 4 MiB of the log's files, round and round. One pass in sixteen first drops the page cache. A voter that finds damage writes its log afresh from memory, as after any disk failure.

**What failed.** The first fix left out the manifest. A tester of the fix (a model) flipped one bit in each voter's, and every session was lost at the next restart.
Each pass now begins with it (`TestARottenManifestIsNoticedAndAnAmendedOneIsNoDamage`).

**Cost.** Each voter reads up to 1 MiB a second. A pass over 1 GiB takes 17 minutes. The effect on latency was not measured.

**Test.** `TestDamageToEachRunningVotersLogInTurnLosesNothing`.
