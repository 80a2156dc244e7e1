# One user's forgotten consumers shut others out, and had no names

**Found by** a reviewer (a model), by reading.

**How it showed.** One user could take all 64 places for consumers. And a shrink that waited for a consumer said to unsubscribe it, but not which.

**Cause.** The places had no share, and no message had the names.

**Fix.** Beside another writer, a user with prefixes that has most of the consumers gets none of the last four places. The shrink's message names up to eight consumers that are behind.

**Cost.** Such a user has 60 places. The share goes by what has been applied, so subscriptions in one pipeline can exceed it. A command that lists all consumers would be a feature, and was not added.

**Test.** `TestAUserWithManyConsumersLeavesPlacesForItsNeighbour`, `TestAShrinkDeliversTheEventsOfAGroupThatIsRecoveredMeanwhile`.
