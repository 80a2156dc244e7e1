# The last leader of a trial latches a group that restarts on its own disks

**Found by** a developer or a reviewer, during the work on a related bug. No closer record was kept.

This is [a limit](../../docs/limits.md#a-trials-last-leader) of a witness, and [closed in a data group](one-slots-word-latches-a-group.md). It breaks promise 4, and loses nothing: one `recover` keeps the saved writes, and the next restart needs no operator.

**How it shows.** A trial of the group's snapshots has ended, but for its leader, which is paused. That wakes in the fleet's network while the group is restarting, refuses its processes, and dies. They have [stored the refusal](copies-that-heard-few-voters-restart-the-group.md), so the group latches.

**Cause.** A claimant stores a refusal that it cannot confirm, since that leader may be the group's own. No roll call then goes ahead by itself without that leader's entry.

**A fix that was built, and dropped.** If every leader must finish a quorum round before it judges a claim, the last leader of a trial refuses nobody, and the group restarts by itself. But copies then restart a group whose own last leader has met them, and a saved write is lost.
That change is kept as the mutant "no leader gives a refusal without a quorum".

**No fix can serve both runs.** Each has two histories that began from the same disks, and that have each saved a write. Five disks of one meet the last leader of the other. Which history is called the trial is known only to the operator, so every process has the same disk and gets the same messages in both.
Promise 4 asks for a restart in one run, and promises 1 and 5 forbid it in the other. Safety wins.

**A thief** with one voter's certificate can forge such a refusal. Asking for a second slot's word would again let copies go on that had heard only the leader. A voter that rejoins a running group forgets the refusal (`TestAForgedRefusalIsForgottenOnceTheVoterIsSeated`).

**A deposed leader of an older build** has the same effect, since its rulings name no era, and it does not first show that it has a quorum. Ignoring them [lost a saved write](copies-refused-by-an-older-build-restart-the-group.md).

**Cost.** Nothing was changed, since that fix was dropped. The latch is itself the cost of storing unconfirmed refusals.

**Tests.** `TestTheLastLeaderOfALaterTrialLatchesAnHonestRestart` and `TestOneForgedRefusalLatchesNoRestartOfAWitness`. The other run is `TestTheLastLeaderOfTheGroupKeepsCopiesFromRestartingIt`.

**The case of an older build's deposed leader is closed,** since [its rulings are ignored](../no-older-builds.md). Test: `TestADeposedLeaderOfAnOlderBuildLatchesNoHonestRestart`.

**A second reader (a model) checked the proof, and it holds.** The two tests make the same split, and differ in which side they call the originals. Neither the later era nor an operator's founding marks a trial, since the real witness may have had either. Its groups cannot settle it, since they may have been copied along with it.
One step needs care. The second run has five copied disks of a witness, which is beyond the limit within which promise 1 is kept. So it is promises 3 and 5 that forbid the restart: the copies have been told of a later history, and to go on would be a guess.
The entry moved to the limits. Its test has the same two runs, and now requires the latch.
