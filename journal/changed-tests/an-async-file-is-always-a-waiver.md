# An async file is a waiver in any number of zones

`TestAnyFileOfTwoZonesThatAsksForNoFarVoterIsAWaiver` required that an async file be a waiver only in two zones. That was [the bug](../bugs/a-leader-that-missed-a-return-saved-writes-in-one-zone.md#a-leader-that-never-got-the-file): in three zones it lost 515 confirmed writes.
The test is now `TestAnyFileThatAsksForNoFarVoterIsAWaiver`. It has the same cases, and requires a waiver of every async one. A waiver only makes a leader wait for a quorum's word.

**Second reading** (another model): it was stricter, since it required more waivers and allowed no fewer. It has [since gone with its flag](every-file-is-a-waiver.md).
