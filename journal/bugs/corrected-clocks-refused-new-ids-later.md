# Corrected clocks refused new IDs later

**Found by** an independent tester of wrong clocks (a model).

**How it showed.** All five clocks and a client's were 100 s ahead for 20 s, and were corrected. When that time really came, 98 new writes got `TOOLATE`.

**Cause.** The replies of those 20 s were forgotten on time, so their births went behind the horizon while they were still in the future.

**Fix.** Each second, a leader looks for remembered births that are over 10 s ahead of its date. If there are any, it logs the date. The store then holds those births back, and moves their replies to a table of their own as they leave its queue. A later date releases both. Either step is safe whatever the date is. A parcel carries held births and replies as remembered ones, and the target holds them again.

**Not chosen.** Renewing the replies in the queue, as a move does, needs no new format. But a reply does not know its birth, so each renewal would take along the fresh replies of the same second, and an error of a day would pile up hundreds of windows. Copying the replies at once would stall every voter for as long as that takes.

**A trap.** A parcel's births arrive before its replies, which are so remembered for some seconds longer. Holding only the replies of the births' own second, or holding in mid-parcel, applies an ID twice. The model and the mutants show both.

**A tester** (a model) stepped whole groups' clocks at random in the simulator. Clocks that were set back and then far ahead released the births at once, so an ID well within its window got `TOOLATE`, in 1 seed of 120. A release now also waits for the log time at which those births would have been forgotten anyway: `TestHoldingPutsNoBirthBehindTheHorizonBeforeItsTime`.

**Cost.** The held replies take 72 bytes each of `max_store_mib`, and are written with every snapshot, for as long as the clocks were ahead by. They are those from the fault's start until it was noticed. A new fault is not held while earlier ones hold more than the store remembers, or 65,536 if that is more.

**What remains.** Births that were forgotten before the correction cannot be taken back: [the limits](../../docs/limits.md#clocks-that-were-ahead-for-minutes) have the proof. A backup and the witnesses' records have only the births, so a `restore` or a lossy `recover` puts held ones behind the horizon. So do clocks that run past them again. Those two follow from the design, and not from the proof.

**A second reader** (a model) found that the proof holds for forgotten births, and for the bound on held replies. It also covers clocks that run past again: that looks like the time having come, after which bounded memory must release them.
It does not cover a `restore` or a lossy `recover`, since a backup could have the held replies, and a record could tell them from lost ones. That is now [an open bug](../../docs/known-issues.md#a-restore-after-fast-clocks-refuses-new-ids-later), which refuses writes and loses none.

**Test.** `TestClocksThatWereAheadForAWhileRefuseNoNewIDWhenThatTimeComes`, the tests of `session/held_test.go`, and `spec/horizon.pml`.
