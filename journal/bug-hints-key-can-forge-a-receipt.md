# With `hints.key` alone, a thief can forge a holder's receipt (open)

**How it shows.** While a group's holders are silent, forged receipts keep its leader saving writes, and let its moves go on. Nothing is lost unless three of its disks are then rolled back.

**Cause.** A receipt is authenticated only by the key that every voter has.

**Why it is open.** Holders could sign receipts as they do [their answers to a survey](bug-hints-key-can-answer-no-mark.md). But holders of the last release cannot, and a leader that demanded signatures would refuse all writes
while its neighbours were rolled back to that release. A later release, which need not share a fleet with that one, can demand them. No fix was built.

**Test.** `TestOpenBugForgedReceiptsLetUnmarkedWritesGoOn`.
