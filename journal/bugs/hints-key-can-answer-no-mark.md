# With `hints.key` alone, a thief could answer that a holder had no mark

**Found by** the project's own earlier work, which had only noted it as a limit. The outside review of `6876a3c` listed it as a bug.

**How it showed.** By reading. Every voter has `hints.key`, and a holder sees the nonce of each survey. So one stolen host could answer "no mark" for all of a group's holders, or replay an old mark, and a rolled-back group would serve.

**Cause.** A reply was authenticated only by that shared key.

**Fix.** A holder also sends its reply signed with its own group's key. It never signs the reply to an offered mark, since a thief could get a signed "no mark" that way.
Holders of older builds cannot sign, and an unsigned reply does not show which it is from. So a leader logs that its holders sign once it has seen four of each neighbour do so, and a survey that finds that in a log counts only signed replies.

**Cost.** A survey's replies are sent twice. If the holders are rolled back to an older build first, a group that then loses its majority waits until it is rolled back too, or recovered. With `MUSTER_FEATURE_LEVEL=3` nothing is logged, and so nothing is demanded.

**What is left.** Disks from before the upgrade demand nothing. Receipts are [signed too](hints-key-can-forge-a-receipt.md).

**Tests.** `TestAnUnsignedAnswerOfNoMarkLetsNoRollCallGoOn`, `TestAGroupRestartsBesideHoldersOfAnOlderBuild` and `TestAHolderSignsItsReplyToASurveyAndToNothingElse`.

**A second reader** ran that cost with voters of 6876a3c, and made it [an open bug](one-groups-fault-reaches-another.md).

**Obsolete.** Marks, and these tests, were deleted when [witnesses](../witnesses.md) replaced them.
