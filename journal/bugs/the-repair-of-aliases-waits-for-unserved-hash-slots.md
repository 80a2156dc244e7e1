# `recover` does not end while some hash slots are served by nobody

**Found by** a developer or a reviewer, during the work on a related bug. No closer record was kept.

**How it showed.** After a rollback past two shrinks, a `recover` deleted a group's old copy of some hash slots, and their owner had yet to be recovered. The command said that the group served, and then nothing.
It was stopped after 35 s, though its `--timeout` was 10 s. It held the folder's lock, which the owner's `recover` needs.
The same happened beside a dead group that was giving away its last hash slots.

**Cause.** The repair of aliases lists every session, and the listing waited for the hash slots that nobody served. The command checked only that every owner had a leader.

**Fix.** The repair does not begin while a serving group lacks hash slots that it owns. The message names that group's `recover`, which makes the repair when it ends.
Nor does it begin while the source of hash slots that have yet to arrive is down.

**Cost.** Aliases stay closed until then, even if the listing would have ended.

**Tests.** `TestRecoverDoesNotWaitToListHashSlotsThatNobodyServes` and `TestARepairOfAliasesDoesNotWaitForADeadSourcesLastHashSlots` require the refusals. Both original cases were run again, and ended.

**A second reader** checked whether a source that dies after those checks holds the repair up for good. It does not. With the group killed just before the listing, both with two frozen moves and with none, the repair ended with an error after 91 s.
That is the Go client's own limit on a call, which `--timeout` did not shorten [at the time](a-repair-of-aliases-holds-up-another-recover.md). The client has the same limit for hash slots that nobody serves, so the first cases above, which were stopped sooner, would probably have ended too.
