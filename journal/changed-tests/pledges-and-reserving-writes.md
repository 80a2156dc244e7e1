# Pledges and reserving writes

A reader who wrote none of these changes found them without a note, and checked them.

| test | what changed | verdict |
|---|---|---|
| The simulator's recovers and restores | They [pledge first](../bugs/two-recoveries-at-once-share-a-hash-slot.md), and stop if that fails | As strict. The real commands do the same, and no check has changed. A seed may now play another run |
| `TestOpenBugTwoRecoveriesThatHearNothingOfEachOtherShareAHashSlot` | It is deleted | It showed the bug that pledges fix. Their own scenarios require the opposite |
| The mutant "a group with no record skips a parcel that is on its way" | It patches another line, since its own was rewritten | The same test must catch it |
| `TestAliasesStayUniqueThroughFailovers` | Its body takes a hash tag, for a second test | As strict. With no tag, its keys and aliases are the same |
| The edge cases of `frontend/logged_test.go` | Half of its tokens are `RESERVE`, where all were `INHERIT` | The same checks on more inputs |
