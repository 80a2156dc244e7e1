# After one loss, the Go client did not report a second

**Found by** the outside review of `6876a3c`.

**How it showed.** A client wrote A and then B, and the disks went back to between the two. It got `ErrLost`, and found A. The disks then went back further, and A was gone with no error.

**Cause.** On a loss the client forgot its positions in that group, so none covered the writes that had survived.

**Fix.** `SESSION.POSITION ... WITHPOSITION` gives the group's present position with its verdict, and the client keeps that in place of those that it forgets.

**Cost.** That position covers other clients' writes too. So a second rollback is reported, as `ErrMaybeLost`, even if it lost no more of this client's. So may a hash slot that had left the group without the client's knowing.
A leader of an earlier build refuses the option, and the client then forgets as before.

**A second reader** read the change and reran the case that first showed the bug, and found no fault.

**Test.** `test.TestTheClientNoticesASecondLossOfWritesThatSurvivedTheFirst`
