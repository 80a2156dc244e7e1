# A rollback over the last second of writes went unnoticed

**Found by** the outside review of `6876a3c`.

**How it showed.** Three or five disks were put back by a fraction of a second. The group restarted by itself without writes that it had acknowledged. With silent holders that could be ten seconds of writes.

**Cause.** Marks left once a second, and no write waited for one. Nothing outside the group knew of those writes, so the rollback looked exactly like a power cut.

**Fix.** A leader applies a committed write only once two fixed holders have synced a mark that covers it. Until then it also hides the commit index from its followers, so that no successor shows the write to a reader.
The rules (`docs/internals/marks.md` at `c3c4afb2`) have the details. A mark cannot leave before the commit, in parallel with the log's syncs, since an honest power cut would then leave a mark that no log covers.
Nor would a holder's statement that the group "was still writing" help: it is as true of a power cut.

**Cost.**

- Each round has one more round trip, two more syncs, and three signatures with four checks. In a fleet of ten groups that [doubles the voters' CPU and write p99](../runs/cost-of-the-fixes.md), and adds about 3 ms to the median of writes and of reads.
- A group whose two neighbours are both down, or whose UDP is blocked, saves nothing, where it had ten seconds. Once a write is waiting, [reads pause](a-held-write-stopped-a-whole-group.md). Requests also pause while new keys for routes have reached a leader but not its holders.
- In a fleet of two groups, the wait at first lapsed after half a second. [It no longer does.](a-fleet-of-two-saved-unmarked-writes.md)
- A holder no longer leaves 20 ms between two writes of its marks. One of 6876a3c does, so writes are slower by up to that much during an upgrade.
- `unmarked_writes = "allow"` gives back the speed, and the bug. No stored format has changed.

**What failed.** A leader's first messages left before it knew that it must hide its commit index, and a reader then saw an unmarked write after a power cut. And Raft was told nothing until all of a batch of entries was applied.
If a held write followed a change of the roster in one batch, Raft dropped the next change, and the handoff never ended. `TestMixedBuildsHoldEachOthersMarks` found that.

**A second reader** found no way to see a write before its mark is stored, by reading or in the audit, whose two rollbacks "from a moment ago" must now latch, and did. [Four ways to stop a group](a-held-write-stopped-a-whole-group.md) were found.
`muster drill rollback` held, and three groups under the race detector took new keys under load with no report and no failed call. A drain of 90 voters of 60 groups was run twice with one seed, on a crowded machine.
At a load average near 500 its control failed: with no fault there were 150 elections, and one group saved nothing for 15 s. The second run, with those four mended and less load beside it, held, and untouched groups paused for up to 4.8 s, amid elections.

**What is left** is [an open bug](rollback-that-no-mark-shows.md): holders that go back too.

**Tests.** `TestARollbackOverTheVeryLastWriteLatches`, `TestNobodyIsToldOfAWriteUntilItsMarkIsStored` and the rest of their file. In every simulated run with holders, the referee requires a stored mark for each write that is answered.

**Obsolete.** Marks, and these tests, were deleted when [witnesses](../witnesses.md) replaced them.
