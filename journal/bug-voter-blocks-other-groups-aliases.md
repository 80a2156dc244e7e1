# One voter's credentials could block the aliases of every group

**How it showed.** With the folder of a voter of group 1, a thief revoked a token with a huge number for an alias of group 0. Every later token of that hash slot got `REVOKED`, whatever was rotated or restarted.

**Cause.** Every voter has the key of tokens, and the sweepers' login, which could revoke any token anywhere. A group keeps the greatest revoked number of each hash slot for ever.

**Fix.** A sweeper proves its group with `CLIENT SWEEPER`, by a signature with that group's key which names the group that it is shown to. It may revoke only the tokens of aliases that the routing map gives to its group.

**Cost.** One signature and its check for each of a sweeper's connections. In a mixed fleet an old leader's sweeper is refused by groups whose five voters are new, so those unused reservations wait for the upgrade. Clients still remove those that are in their way.

**A second reader** ran two groups through an upgrade from 6876a3c, with passwords. One new leader was enough to stop the old sweepers, so reservations piled up for as long as a trial of the new build lasted.
A group now demands the proof only once no voter of its own is below feature level 4. Until then an old leader would let the thief through anyway.

**What is still open.** The thief can do the same to the aliases of its own group, and that too outlasts a rotation. So can someone who has both `hints.key` and a writer's password.
We weighed refusing numbers above the wall clock. But a counter may honestly be above it, after a restore or a clock that was ahead, and a number just below it blocks as well, since a counter starts at the wall clock and then falls far behind it.
A cure needs the issuer to raise its counter past a floor that it is shown, which is a new operation in the log. It was not built.

**Tests.** `frontend.TestAnOlderSweeperNeedsNoProofWhileTheGroupHasAnOlderVoter`, `frontend.TestASweeperRevokesOnlyTheTokensOfTheGroupThatItProves`, `test.TestSweepersFreeAliasesAcrossGroupsThatNeedPasswords`, `frontend.TestOpenBugAGroupsOwnKeyBlocksItsAliasesForGood`

A third reader saw the test of the proof fail without the refusal, and again without the comparison of groups.
