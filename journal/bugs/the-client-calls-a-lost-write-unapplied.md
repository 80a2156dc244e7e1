# The Go client said that a write had failed, though others had read it before a `recover`

**Found by** the audit.

**How it showed.** In three runs of the audit, a reader saw a transaction whose sender was then told `CONFLICT`. The two calls that were recorded each spanned a kill and a lossy `recover`.
That was the audit's own Redis client, but the Go client did the same when this was staged on real voters: it returned `ErrConflict`, which means that no attempt had any effect.

**Cause.** The first attempt was applied, and its reply was lost. The `recover` lost the write together with its ID, so the repeat counted as new, and failed its condition.
The client asked only about writes that had been acknowledged. A restore is worse, since it keeps a write without its ID: the repeat can fail though the write is still there, or be applied again.

**Fix.** A write remembers the continuity of its unanswered attempt. Before it is repeated in another, the client asks whether the hash slot has a record of that era, and whether its group has been through a `recover` that may have lost writes.
If either leaves a doubt, the call ends in `ErrUnknown`. A move, or a restart with no operator, changes nothing. The proxy has the same rule for the writes that it repeats.
A first version gave `ErrUnknown` after a plain restart, since it had repeated the write at a voter that was in no era yet. Such a voter is now sent a read in place of a write.

**Cost.** Two questions on each connection that takes over writes in doubt. Below feature level 4 every `recover` counts as lossy, and under a leader of `6876a3c` so does every roll call.

**What a client must do by itself.** A voter cannot tell a repeat whose ID was lost from a new write. So a program that repeats its own ID, through a stock client or with `client.ID` on another `Client`, gets only the new state's answer after a `recover` or a `restore` that has lost it. That is [an open bug](a-repeat-counts-as-new-after-a-restore.md).
Nor does the Go client learn of a loss that no group has a record of, as when the whole fleet's disks go back.

**Test.** `test.TestAWriteThatOthersHaveReadIsNotReportedAsFailedAfterItsIDIsLost`, whose first three cases of loss were seen to fail without the fix.

**A second reader** ran that test with `-race`, and staged more cases on real voters. The call got its result after a move there and back, a shrink, a roll call and then a move, a roll call in a restored group, and a `recover` that lost nothing (`test.TestAWriteInDoubtGetsItsResultAfterARecoverThatLosesNothing`).
It ended in `ErrUnknown` after a lossy `recover` and then a move, a move and then a restore, and a `recover` from empty disks.
With voters of `6876a3c` it got its result after a move and after the loss of two voters, and `ErrUnknown` after a roll call, which is the cost above. This build at level 3 gave the result after a roll call.
One case still gave a wrong `ErrConflict`: a lossy `recover` below level 4 and then a move. That has [since been fixed](a-move-hides-a-recover-from-a-write-in-doubt.md). The proxy was checked only by reading, and so was the cost of an ordinary call, which makes a few more comparisons and sends nothing more.
