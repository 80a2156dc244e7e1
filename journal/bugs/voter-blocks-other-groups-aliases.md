# One voter's credentials could block the aliases of every group

**Found by** the outside review of `6876a3c`.

**How it showed.** With the folder of a voter of group 1, a thief revoked a token with a huge number for an alias of group 0. Every later token of that hash slot got `REVOKED`, whatever was rotated or restarted.

**Cause.** Every voter has the key of tokens, and the sweepers' login, which could revoke any token anywhere. A group keeps the greatest revoked number of each hash slot for ever.

**Fix.** A sweeper proves its group with `CLIENT SWEEPER`, by a signature with that group's key which names the group that it is shown to. It may revoke only the tokens of aliases that the routing map gives to its group.

**Cost.** One signature and its check for each of a sweeper's connections. In a mixed fleet an old leader's sweeper is refused by groups whose five voters are new, so those unused reservations wait for the upgrade. Clients still remove those that are in their way.

**A second reader** ran two groups through an upgrade from 6876a3c, with passwords. One new leader was enough to stop the old sweepers, so reservations piled up for as long as a trial of the new build lasted.
A group now demands the proof only once no voter of its own is below feature level 4. Until then an old leader would let the thief through anyway.

**The thief could do the same to its own group's aliases,** and that too outlasted a rotation. So could someone who has both `hints.key` and a writer's password.
We weighed refusing numbers above the wall clock. But a counter may honestly be above it, after a restore or a clock that was ahead, and a number just below it blocks as well, since a counter starts at the wall clock and then falls far behind it.
To raise the issuer's counter past the floor would let the thief use up its numbers.
So `recover --aliases` now finds each floor that is above its issuer's counter, and lowers the floor to the counter. That covers every real token, [including those revoked in earnest meanwhile](lowering-a-floor-revives-a-token.md).
The write names the floor that it replaces, so a late repeat lowers nothing else. This uses feature level 4, and waits for unfinished moves. A thief whose keys have not been replaced can block the aliases again, which [could be prevented](../what-thieves-keep.md).
Another reader found that [this could undo a true revocation](a-repair-undoes-a-true-revocation.md), so for a number that a clock could have given, the counter is now raised instead.

**Tests.** `frontend.TestAnOlderSweeperNeedsNoProofWhileTheGroupHasAnOlderVoter`, `frontend.TestASweeperRevokesOnlyTheTokensOfTheGroupThatItProves`, `test.TestSweepersFreeAliasesAcrossGroupsThatNeedPasswords`, `TestARepairUndoesTheRevocationOfAMadeUpToken`, `session.TestALateRepeatOfLoweringAFloorUndoesNoRealRevocation`

A third reader saw the test of the proof fail without the refusal, and again without the comparison of groups.
