# With `hints.key` alone, a thief could forge a holder's receipt

**Found by** a developer or a reviewer, during the work on a related bug. No closer record was kept.

**How it showed.** While a group's holders were silent, forged receipts kept its leader saving writes, and let its moves go on. A rollback of three of its disks would then have lost those writes unnoticed.

**Cause.** A receipt was authenticated only by the key that every voter has.

**Fix.** Once its log says that the holders sign, a leader asks for receipts that are signed with the key of the holder's group, and believes no others. Such a receipt names the era, founding, term and index of its mark,
so one from before a rollback is of no use. It is signed under another heading than an answer to a survey, so neither passes for the other.
A holder that has gone back to an older build cannot sign, and [proves that by TLS](no-restart-beside-downgraded-holders.md).

**Cost.** A signature by the holder and a check by the leader for each receipt, so two of each for most rounds. There is a new datagram, which goes only to a leader that has set the top bit of its nonce.

**What is left.** Receipts can be forged in the name of a holder that runs an older build, and until the group has logged that its holders sign, which takes about two seconds once four of each neighbour do.

**Tests.** `TestAForgedReceiptSavesNoWrite` and `TestASignedReceiptNamesItsMarkAndPassesForNothingElse`.

**A second reader** looked, by reading, for a signed receipt that could be used again, and found none: each names its group, its holder, and an entry of one founding and term. The proof of an older build [could be relayed](no-restart-beside-downgraded-holders.md), and is mended.

**Obsolete.** Marks, and these tests, were deleted when [witnesses](../witnesses.md) replaced them.
