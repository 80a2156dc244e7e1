# A fleet of two groups saved writes that a rollback could lose unnoticed

**Found by** a developer or a reviewer, during the work on a related bug. No closer record was kept.

**How it showed.** One group was silent or slow. The other went on saving writes for ten seconds, and three of its disks were put back over them. It restarted without them, and nothing latched.

**Cause.** With one neighbour, [the wait for a mark](a-rollback-over-the-last-second-went-unnoticed.md) lapsed after about half a second, so that one group's outage would not stop the other at once.

**Fix.** The lapse is gone, and one rule serves every fleet: no client is told of a write, or shown its effect, until its mark is stored.
That would have kept voters from rejoining during the outage, so [leaders, handoffs and readiness now pass a held write](a-held-write-stopped-a-whole-group.md).

**Cost.**

- In a fleet of two, one group's outage stops the other's writes at once, where it used to after ten seconds. That includes a restart of the whole other group, and the time after `form` before it starts.
- The first writes of an outage get `UNKNOWN` after three seconds, and reads wait behind them for that long. The pause used to be half a second.
- Each write waits for the other group's disks, however slow they are. `rotate routes` pauses writes until the holders have the new keys, as in a larger fleet.

**What failed.** Removing only the lapse failed 17 scenarios. Most of them save writes beside silent holders in order to test something else, and now [allow that by the setting](../changed-tests/README.md). But a group also stayed unreadable after a restart beside slow holders, and seated no voter behind a held write.

**Resizes and upgrades.** A group that has every hash slot waits for no mark, since it is a fleet of one in all but name. So in a grow from one group the wait begins once its map shows another owner, and in a shrink to one it ends with the last move.
A leader of an older build waits for no mark, so the guarantee begins when all five voters have been upgraded.

**A second reader** ran real fleets of two groups, and found no command that waits for ever.

- With the other group down, latched or emptied, `recover` and `replace` succeeded, and `backup`, `rotate routes` and `resize` refused within about half a minute. `restore` succeeded, or refused if that group was down. `form` finished with one group late.
- An upgrade from 6876a3c and its rollback passed under load, slot by slot and group by group, with a power cut after each step.
- After resizes from 1 to 2 groups, 2 to 3, 4 to 3, 4 to 2, and 3 to 1 to 2, a rollback of the first group or the last over one saved write latched.

**Tests.** `TestAGroupSavesNoWriteWhileItsOnlyNeighbourIsSilent` and `TestVotersRejoinAndReadsGoOnWhileTheOnlyOtherGroupIsDown`. The simulator's referee now requires a stored mark for each write that is answered, and for each version that is shown, with one neighbour too.

A second reader ran random restarts, copies and replacements beside one neighbour that was silent, slow or stored nothing, and no write was answered or shown without its mark.

**Obsolete.** Marks, and these tests, were deleted when [witnesses](../witnesses.md) replaced them.
