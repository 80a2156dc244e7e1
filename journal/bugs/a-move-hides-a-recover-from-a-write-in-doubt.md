# A move hid a `recover` below feature level 4 from a write in doubt

**Found by** a second reader, who was trying to break someone else's fix.

**How it showed.** A second reader staged it on real voters. A transaction was applied and read, and its reply was lost. A `recover` at level 3 lost it, and its hash slot then moved. The Go client repeated it there, and returned `ErrConflict`.

**Cause.** The client [asks whether its ID may be lost](the-client-calls-a-lost-write-unapplied.md). Below level 4 a `recover` is noted only in its own group's roster, so the new owner said no.

**Fix.** The hash slot's lineage shows whether it went through a later era of its former group than that of the attempt. If so, the new owner says that the ID may be lost, and the call ends in `ErrUnknown`.
Only a question about an unanswered write gets that answer. No format changes, and the client is as it was.

**Cost.** A lineage did not say what began an era. So a write that stayed unanswered through both a harmless roll call and a move ended in `ErrUnknown` too, which has [since been fixed](a-roll-call-and-a-move-leave-a-write-unknown.md).
The new owner's leader must run this build.

**Test.** `test.TestAWriteThatOthersHaveReadIsNotReportedAsFailedAfterItsIDIsLost`, in the case "a lossy recover below level 4 and then a move".

**A twin, at any level.** A second reader found that the client kept the new owner's answer for every write of that continuity. So one hash slot moved, and no ID was lost. Then a lossy `recover` lost a write to another, which moved too, and its repeat got `ErrConflict`.
The client now asks once for each hash slot that has come from another group, which costs two round trips each, and only for writes in doubt. `test.TestAnEarlierMoveHidesNoRecoverFromAWriteInDoubt` failed on real voters without that.
