# The proxy's split reads, and its rejections

An ordered `MGET` is now [read with versions](../bugs/the-proxys-mget-showed-a-flag-without-its-data.md). So four tests of package `proxy` expect `SESSION.GET` where they expected `MGET`, and assert the same:
`TestRepliesThatWouldBeTooLargeAreRefused`, `TestALostWriteIsLoggedAndClosesEveryConnection`, `TestAConnectionsCommandsTakeEffectInTheOrderSent` and `TestCommandsOverADeadGroupLeaveAHealthyOneItsShare`.
`TestReadsAndDeletesOfSeveralHashSlotsAreSplit` now has an unordered connection, which still makes exactly those calls.

`TestAListingNeverLeavesOutAGroup` ends its listing with a refused login, since any other rejection is now [an ordinary error](../bugs/a-mistake-left-a-hole-in-the-proxys-pipeline.md). It requires the same reply.
