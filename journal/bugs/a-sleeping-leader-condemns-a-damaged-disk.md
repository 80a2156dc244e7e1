# A leader that had slept still called a voter's own damaged disk superseded

**Found by** a second reader, who was trying to break someone else's fix.

**How it showed.** Readers tried more cases against [the fix for a deposed leader](a-deposed-leader-calls-a-voters-own-disk-superseded.md), in the simulator. In each, a process on the voter's own storage heard only a leader that had just woken.
It said that it was refused, and advised `muster replace`. Its log was damaged, or the live voter kept the directory too busy to read, or it had written two new seals before it was sent any entry of the later term.
In seed 89013114 of `TestRandomMoves` at `d293baa6`, such a leader called a directory foreign into which its voter had just written its log from memory.

**Cause.** Only the claimant's log could show that the leader had been deposed.

**What was tried first.** The manifest recorded the term in which its voter was seated, then also that of each reseal, and the era. That left the busy directory, the log that lags, and every manifest that an older build wrote. It has been deleted.

**Fix.** A claim says whether an intact log names one of the storage's seals. If none does, the leader's refusal is provisional until a quorum round that began after the claim arrived. The claimant stores a provisional refusal, so that no roll call overlooks it, and reports only the final one.

**Cost.** Such a copy is refused one round later. It reports `waiting` for as long as its leader can finish no round, and is never ready. The claim has a new field, `Undated`, which an older build ignores.

**Under a deposed leader of an older build,** which names no term in its ruling and waits for no round, it stayed open until [such rulings were ignored](../no-older-builds.md) (`sim.TestADeposedLeaderOfAnOlderBuildCannotCallAVotersOwnStorageSuperseded`).
Its ruling is the same as that of a current leader of that build to a real copy, which must say that it is refused. Asking the other voters first would narrow this, and was not built. Such a ruling can also [latch a restart](the-last-leader-of-a-trial-latches-a-restart.md).

**A second reader** found that the rule missed a fleet in which superseded storage is rebuilt, and [mended that](a-refused-copy-is-rebuilt.md).

**Test.** These fail without the fix: `sim.TestALeaderThatSleptCallsNoVotersOwnDamagedStorageSuperseded`, `sim.TestALeaderThatSleptCallsNoBusyDirectoryOfAVoterSuperseded` and `sim.TestALeaderThatSleptCallsNoVotersOwnStorageSupersededThoughItsLogLags`.
No manifest has a term of its seating any more, so the first is also the case of an older build's manifest.
The other cases are `sim.TestALeaderThatSleptCallsNoVotersSalvagedStorageForeign`, `sim.TestALeaderThatSleptThroughTwoResealsCallsNoVotersOwnDamagedStorageSuperseded`, `sim.TestALeaderThatARecoverHasDeposedCondemnsNoDamagedDisk` and `sim.TestADamagedOldCopyStoresTheRefusalOfALeaderThatHasNoQuorum`.
