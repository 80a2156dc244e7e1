# A host that was restored with its old keys took every mark for "no mark"

**Found by** the outside review of `6876a3c`.

**How it showed.** A group's machines were restored whole, from before a `rotate routes`. Every holder answered at once, and the group served its old data.

**Cause.** A reply whose mark did not verify had the mark removed, and still counted as an answer. A leader also took it for a receipt.

**Fix.** Such a reply is dropped. The roll call then [waits for the holders](old-disks-served-while-holders-are-silent.md) until the host has the new keys, and latches.

**Cost.** A group whose keys differ from its holders' does not restart by itself until they agree.

**Tests.** `TestAMarkUnderAnotherKeyIsNoAnswer`, and `TestAFloodOfHoldersRepliesDoesNotPileUpForTheLoop` for the server's part.

**A second reader** read the fix and ran the original case again, and found nothing wrong.

**Obsolete.** Marks, and these tests, were deleted when [witnesses](../witnesses.md) replaced them.
