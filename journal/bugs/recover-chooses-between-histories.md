# `recover` chooses between two histories, and can choose the wrong one

**Found by** the fix for [one disk that outvoted four](one-disk-of-another-history-outvotes-four.md), which left it open.

**How it showed.** Four slots had disks from a trial of the group's snapshots, and one had the real history. No mark told them apart. The plan kept the four, and a saved write was set aside with the fifth log.

**Cause.** The plan went by the count of slots. Those disks differ from four right ones beside one from a trial only in which side the clients used, and no disk records that.

**Fix.** No rule can choose, so none does. A survey lists the *sides*: the logs that have entries which the best one lacks, and lack some of its. While there are several, the plan makes no order, and `recover` prints a `--side` line for each.
The coordinator also refuses an order that an older command has signed for such a plan.

Three things decide without the operator. The marks or the records cover one side alone. Or a leader of one side has refused the other's storage. Or the storage has the seal that the best log gives its slot, so that its extra entries were left behind by a roll call in which it took part.

**Considered.** Asking only where a log is outvoted would have left three disks of a trial winning against two right ones, since an honest roll call can leave entries behind in two slots.

**Cost.** A script that recovers a forked group while both sides run needs one more step.

**Test.** `TestRecoverDoesNotChooseBetweenHistories`, which was the open bug's test.
