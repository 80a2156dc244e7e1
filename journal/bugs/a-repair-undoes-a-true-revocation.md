# A repair of aliases undoes a true revocation

**Found by** a second reader, who was trying to break someone else's fix.

**How it showed.** A second reader revoked a token whose number was an hour ahead of the clock, gave its alias to another session, and ran `recover --aliases`. The revoked token then added the alias to a second session.

**Cause.** The repair [takes any revoked token above its issuer's counter for made up](voter-blocks-other-groups-aliases.md). But a counter begins at the wall clock. A group that was founded under a fast clock,
and then loses its disks, begins again below tokens that it really issued. The test forges such a token, and sets no clock.

**Fix.** If a clock could have given the number, which is so until the year 2112, the repair raises the issuer's counter past it, and the token stays revoked. Only greater numbers count as made up.

**Cost.** A thief can make a group's versions jump, up to 2^52. The write that revokes many tokens, which needs feature level 4, can now also raise a counter.

**A second reader** checked by reading that no floor which revokes tokens is taken for one that raises the counter, and that a raised counter stays far below 2^53, which JavaScript's numbers need.

**Test.** `TestARepairDoesNotUndoTheRevocationOfATokenThatALostLogMayHaveIssued`, which failed without the fix.
