# A read behind a write has a timeout

`proxy.TestAReadFailsOnlyToLetTheReplyOfAWriteLeaveInTime` sent its last read in one pipeline with a write, and expected it to wait for an hour. [That was a bug](../bugs/a-pipeline-that-writes-waits-for-ever.md).
It now sends that read once the fleet has answered the write, and expects the same replies.

**A second reader** found it as strict. The old pipeline required the bug.
