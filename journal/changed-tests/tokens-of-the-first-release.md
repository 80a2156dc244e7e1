# Tokens of the first release

The test that such a token still adds its alias pinned [a bug](../bugs/computed-token-shares-an-alias.md). `frontend.TestAWriteThatIsRepeatedWithATokenFromBeforeAnUpgradeGetsItsFirstReply` replaces it.
It sends the same two writes in the other order, and so still requires that both forms of a token count as the same arguments.

`frontend.TestAnotherGroupsVoterCannotStoreAReplyWithOnce` now proves its group before it revokes, as a sweeper must. Its assertions are the same.
A second reader checked both: the old test did require the bug, and the new ones are as strict.
