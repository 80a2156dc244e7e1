# A move dropped a consumer's selection

**Found by** an independent tester of clients' records under faults (a model).

**How it showed.** A consumer had another prefix in each group. After a move, ten selected writes made no event, and `missed` was 0.

**Cause.** A target that knew the name ignored the parcel's selection, and a restore kept one selection of each name.

**Fix.** Both join the selections, from feature level 6. A gap alone would have told the consumer once, and then gone on dropping its events.

**Cost.** A joined selection has every kind of either for the prefixes of both, until the consumer subscribes again.

**Test.** `session.TestAMoveAndARestoreJoinAConsumersSelections`, `backup.TestEveryGroupIsSentEachSelectionOfAConsumer`.
