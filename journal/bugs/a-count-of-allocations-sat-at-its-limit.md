# A count of allocations sat at its limit

**Found by** CI, on a commit on which the same script had passed.

**How it showed.** `TestNothingIsAllocatedPerCommand` counted 3 allocations for 300 commands, and allowed 2.

**Cause.** The index of replies made a new array whenever it cleared a shard's stale slots, even if the size stayed the same. That came to 2.8 allocations a run, which `AllocsPerRun` rounds down, so
every passing run said 2 and hid how near it was. The count depends on a hash key that is random in each process. Over 200 runs, 300 processes counted 541 to 604, and 14 of them reached the 600 that fails.

**Fix.** A shard keeps its array while that is about the right size. The test now waits for the steady state and allows 0. Over 1,000 runs, 300 processes counted 639 to 724, where 1,000 would fail.

**Cost.** A second pass over a shard's live slots, and at most 256 KiB more in a small store.

**Lesson.** A test of a rounded or random figure needs its spread measured across processes, since `-count` repeats the same key.
