# A reader saw a session expire before that was marked

**Found by** a second reader, who was trying to break someone else's fix.

**How it showed.** A second reader suspected it, and a scenario then showed it. A reader was told that a session was gone, though no holder had a mark of its expiry. A rollback over that entry could have brought the session back unnoticed, for the rest of its time.

**Cause.** A leader judges whether an entry lets a session expire by the sessions that it has applied. It also judges entries ahead of those, to tell a follower how far it may apply.
If a write had just been marked and was not yet applied, the entry that ended its session seemed to need no mark. That took a backlog of held writes and a message that left at once, as those to a learner do.

**Fix.** The leader does not look past a marked entry until it has applied it.

**Cost.** In that case a follower learns of the commit with the next message.

**Test.** `TestNoReaderSeesASessionExpireBeforeThatIsMarkedThoughItsWriteWasHeld`, which fails without the fix. The usual random runs never reached the case.

Another reader found no way round the fix by reading, and no case in which it keeps a leader from applying an entry. That test and `TestRandomFaultsWhileReadsPassAHeldWrite` passed with 30 new seeds.

**Since then** witnesses have replaced marks, and the test is `TestNoReaderSeesASessionExpireUntilThatHasAReceipt`.
