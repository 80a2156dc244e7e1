# A voter that was behind a store too large for it was killed without a word

**Found by** an independent tester (a model), on real processes.

**How it showed.** A voter with 200 MiB and a short old log started beside a store of 230 MB. The kernel killed it at each start. With a whole log or none, it said why and exited.

**Cause.** [The watch on its memory](a-follower-with-less-memory-is-killed.md) ended once it had applied any entry. Its old log was enough for that, and the snapshot came later.

**Fix.** The watch lasts until the voter has applied its own seating.

**Cost.** A learner that comes within 15% of its limit now exits, where it might have scraped through. By reading, a voter that a roll call seats while it is behind may still end its watch early.

**Still open.** The watch races with the catching up, which does not wait for it. On a very busy machine the kernel won once in 25 runs. The loop itself would have to look before it takes more.

**Test.** `test.TestOpenBugAVoterThatIsBehindCanBeKilledBeforeItSaysWhy`.
