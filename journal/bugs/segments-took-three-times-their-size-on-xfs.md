# On XFS, segments took three times their size

**Found by** a tester (a model), on real processes. It was never released.

**How it showed.** Five voters with 1,605 MiB of data each had an XFS disk of 6,063 MiB, where the sizing guide asks for 5,839. Under plain overwrites that did not compress, three were full within a minute, and the group stopped, in four runs of four. On ext4 it passed.

**Cause.** A large log [allocates each segment ahead](../requests-of-a-sync.md#allocating-a-segment), and a segment ends with the first record that passes 16 MiB. So that record passed the allocated end.
XFS meets such a write by reserving more, here 32 MiB. It takes that back when the file is closed or the disk is short, but never from a file that `fallocate` has touched. The room stayed through reuse and a remount, and Muster counts only sizes.

**Fix.** Once a segment may have been allocated, each write that would pass its end is allocated first: records, their marker, and zeros ahead.
That includes every reused segment, since nothing says whether an earlier use allocated it, perhaps in another process.

In the tester's case, a voter's files now take within 5 MiB of their sizes between checkpoints. The peak is 4,918 MiB for 4,338 of files. The difference comes while a snapshot is written, and goes when that ends.
A second run peaked at 4,913. Both were on a busy machine that reached 4,700 of the 7,000 writes a second. Without the fix, the same load there filled two disks in 50 s.

**Cost.** Mostly one more call for each segment, or none for a spare that is long enough. A short spare on a crowded disk, or in a small log, takes one for each append that lengthens it.

**Not chosen.** Truncating a full segment to its own size also frees the room. But XFS would still reserve it first, and a truncation changes the file's time, by which readers and the check of the data path know it.

**Test.** `TestNoWritePassesTheEndOfAFileThatWasEverAllocated`, which follows the rule on a simulated disk. It fails if spares, markers or zeros are left out. No test in Go runs on XFS.
