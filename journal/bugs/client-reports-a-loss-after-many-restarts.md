# The Go client reported a loss that never happened

**Found by** the outside review of `6876a3c`.

**How it showed.** A session was written once, and read after each restart of its group. At the 64th the read failed with `ErrMaybeLost`, and the session was intact.

**Cause.** The client kept only the write's own position, and a group remembers a bounded number of eras.

**Fix.** With each verdict the client also keeps the group's present position, and asks about that if the first has been forgotten.
Replacing the first would have been simpler, but a rollback that kept the write and lost the later position would then raise a false alarm.

**Cost.** One more string for each hash slot that has been judged.

**A second reader** read the change and reran the case that first showed the bug, and found no fault.

**Test.** `test.TestTheClientRaisesNoAlarmWhenAGroupForgetsTheEraOfAWriteThatItHasHeldSince`
