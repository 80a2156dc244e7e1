# A log in large reused files fills the disk before its checkpoint is due

**How it showed.** Seed 92008720 of `TestRandomOnDisksOfTheDocumentedSize`, at `b96d5b2`, left a voter saying "no space left on device" for ever, on a disk of eight times its data. The other four served, and nothing was lost. It was not seen with real processes.

**Found by** the simulator's random runs.

**Cause.** A segment of the log ends with a whole record, so a burst of writes makes segments that are larger than usual. A checkpoint keeps them as spares, and later segments reuse them at their full size, however little they write there.
The next checkpoint was due only by the bytes written. In that run ten files of 256 KiB held about 64 KiB each, so the log filled the disk first, and left no room for the snapshot that would have shortened it.

**Fix.** A checkpoint is also due by the size of the files that it would release.

**What failed.** The first attempt only added the unused part of each reused file to the bytes written. The seed still failed, since a checkpoint also leaves the segments that were logged ahead of it, and those counted toward no later one.

**Cost.** Checkpoints come sooner after such a burst. A disk that does fill still needs an operator to free room.

**Test.** `sim.TestLargeSparesDoNotMakeALogOutgrowItsCheckpoints` fails without the fix.

**A tester** saw the test fail without the fix, and ran real voters with values of 15 kB on small, slow and full disks. Every voter came back unaided.
