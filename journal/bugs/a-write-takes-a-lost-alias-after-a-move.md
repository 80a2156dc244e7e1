# After a move, a write took a lost session's alias

**Found by** an independent tester of the clients and connectors (a model).

**How it showed.** A session moved, and its new group lost it. Its client then gave its alias to another key, with no `ErrLost`. With the move after the recovery, such a write got `ErrUnavailable` at once.

**Cause.** A write that takes an alias looked for losses by the client's old map. A look-up checked its map first.

**Fix.** So does the write, in a batch too. One fetch of the map is enough for it, since in a resize the map might never stand still.

**What failed.** At first it asked the alias's group. A tester of the fix (a model) showed that a write which had reserved ahead then failed while that group was down. It now asks its key's group. And a batch's question took room beside its lanes, so with `MaxCalls` at 4 one refusal failed all 300 writes. It now goes in the lane, and a step that many writes share tries again for room.

**Cost.** Once a second, the writes that take aliases wait for one more exchange with their own group. During a resize they also wait for a fetch of the map. That was not measured. The probe of a silent group still takes room beside a batch's lanes.

**Test.** `TestALookupReportsTheLossOfASessionThatHadMoved`, `TestAWriteThatHasReservedAheadGetsItsMapFromItsOwnGroup`, `TestALoneBatchWithAliasesDoesNotOverloadItsClient`.
