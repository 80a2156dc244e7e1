# One disk from a trial of the snapshots outvotes four disks that are right

**Found by** the outside review of `6876a3c`.

**How it showed.** Snapshots of a group's disks were started once in a network of their own. The group went on saving writes, and later restarted with one of those volumes in one slot.
It called the four right disks superseded. `recover` took the trial's log, and said of the lost entries that no slot had them.

**Cause.** The log with the highest term was taken for the group's history, and the trial's roll call had given it the highest. Nothing checked that it continued the other logs.

**Fix.** An honest roll call hears three sound slots, so the log that it founds leaves entries behind in two slots at most. If three slots hold entries that the best log has left behind, that log is of another
history. It is then outvoted, unless its side has three slots too, or covers marks that the other side does not. Its storage counts as superseded, and the group latches and names both sides.
The plan goes on from the other side, and its order lists the slots whose logs may not win. Every plan now names the slots whose logs the winner does not continue.
Old backups outvote nothing, since a newer log lacks none of their entries.

**What is left.** With no marks, four disks of an abandoned history beside one right disk look exactly like this case. The plan then says that it gives up that slot's writes, and sets its log aside.
If a trial that was started with `recover` has a process in all five slots, and the group has not [refused its disks](refused-disks-of-a-trial-restart-the-group.md), it restarts by itself.
That is the same as [a `recover` beside live voters](recover-goes-on-beside-silent-voters.md): the operator has signed for it.

**Cost.** One field in plans and orders, present only in this case. An older voter cannot verify such an order, and refuses it. An older `muster recover` drops the field, and the coordinator then refuses its order.

**Tests.** `TestOneDiskFromATrialOfTheSnapshotsDoesNotOutvoteFour` and `TestFourOldBackupsDoNotOutvoteOneNewerDisk`.

**A second reader** started all five disks of a trial together with the five originals, after a power cut. The trial had the later era, and held a roll call with no latch, which gave up the originals' writes.
If three slots have logs that the best one does not continue, the group now latches even when that one cannot be outvoted. It restarts by itself once one side is stopped. That needs the other side to answer before the survey ends.
`TestTwoWholeHistoriesLatch` shows it.

One disk of a trial that had been started with `recover` also still won against four, since that founding writes the older era off. That is how most trials begin, because they cannot reach the old voters.
The count of sides now looks past such a founding. After a real `recover` the marks favour the new era, which then wins as before. `TestOneDiskFromARecoveredTrialDoesNotOutvoteFour` and `TestTheLosersOfASettledForkDoNotLatchARestart` show this.

**Later.** With no marks, any rule that keeps the right side here gives it up in the mirror case. So [`recover` no longer chooses](recover-chooses-between-histories.md).
