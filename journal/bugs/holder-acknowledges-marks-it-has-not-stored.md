# A holder that could not write its disk acknowledged marks as stored

**Found by** the outside review of `6876a3c`.

**How it showed.** A voter whose disk was full or read-only at its start had no subdirectory, and still sent receipts. One receipt let a move drop its parcel.

**Cause.** `Memo.Write` reported success if there was no subdirectory.

**Fix.** It returns an error, and the marks are written once there is one. A parcel also waits for two fixed holders, since a roll call may go on without any one.

**Cost.** A move is held while fewer than two voters of each neighbour can store marks.

**Tests.** `TestAHolderWithNoSubdirectoryAcknowledgesNoMark` and `TestAParcelIsKeptUntilTwoFixedHoldersHaveTheMark`.

**A second reader** read the fix and ran the original case again, and found nothing wrong.

**Obsolete.** Marks, and these tests, were deleted when [witnesses](../witnesses.md) replaced them.
