# A voter that was behind a store too large for it was killed without a word

**Found by** an independent tester (a model), on real processes.

**How it showed.** A voter with 200 MiB and a short old log started beside a store of 230 MB. The kernel killed it at each start. With a whole log or none, it said why and exited.

**Cause.** [The watch on its memory](a-follower-with-less-memory-is-killed.md) ended once it had applied any entry. Its old log was enough for that, and the snapshot came later.

**Fix.** The watch lasts until the voter has applied its own seating.

**Cost.** A learner that comes within 15% of its limit now exits, where it might have scraped through.

**The watch then raced with the loading,** which did not wait for it. On a very busy machine the kernel won once in 25 runs, and once in CI.
The goroutine is gone. The store itself now notes each chunk that it expands, each entry that it checks or applies, and the replies that it indexes (package `growth`). After each 256 KiB the caller reads the process's memory, and every other loader waits for it.

| where to check | why not |
|---|---|
| at each read of a file, or each turn of the loop | a log of values that compress well gives gigabytes for a few reads, and one turn can apply all the entries that stand in for a snapshot |
| where a slab is taken | large records, replies, events and the chunks that are expanded ahead take no slab |
| a function that is passed to each loader | it would go through five packages, and memory belongs to the process anyway |

On a very busy machine, 45 starts of 45 said why: with a whole log and an old one, with values of 1 MB that compress, of 1 KB that do not, and of 100 bytes with IDs, and three times in a roll call.
It costs a serving voter one atomic load for each of those steps. A single entry that makes over 15% of the limit from a few bytes could still outrun it.

**Tests.** `session.TestLoadingASnapshotWaitsForEachCheckOfTheMemory`, `session.TestApplyingEntriesWaitsForEachCheckOfTheMemory`, `test.TestAVoterWithLessMemoryThanItsStoreSaysSoAndIsNotKilled` and `test.TestAVoterThatIsBehindAStoreTooLargeForItSaysSoAndIsNotKilled`.
