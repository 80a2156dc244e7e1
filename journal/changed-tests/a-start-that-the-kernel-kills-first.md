# A start that the kernel kills first

`TestAVoterWithLessMemoryThanItsStoreSaysSoAndIsNotKilled` failed in a crowded run of CI: the kernel killed the voter before it had logged why. **The product is at fault, and is not mended.** `WatchLoading` polls beside the loader, so it can lose that race. The fix is to have the loader itself check for room.

The test is now `TestOpenBugAVoterWithLessMemoryThanItsStoreSaysSoOnlyAsARule`, and **is weaker**. A kill is the symptom of [an open bug](../bugs/a-voter-that-was-behind-was-killed-without-a-word.md), and is followed by another start. Any other end fails at once, and so do twenty kills. Its load and its limit are the same.

**Second reading** (another model): that is true, and the test still fails without the watch. One that usually lost would pass.

**It is strict again,** under its first name, now that the loader checks for room. So is its twin for a voter that is behind. Each allows one start, which must exit with 1 and say why.
Their limit is now 256 MiB, since a voter [refuses to start under that](../bugs/a-voter-started-in-too-little-memory.md). Their store has grown with it, from 250 MB to 340.

**Third reading** (another model): both are as strict as the first test. The store exceeds the limit by a quarter, as it did, and they ask for more of the error's text.
