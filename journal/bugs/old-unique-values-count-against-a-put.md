# A PUT within the limits got 413

**Found by** an independent tester of the clients and connectors (a model).

**How it showed.** A record with three unique values could not be replaced by one with 30 tags and no schema.

**Cause.** Such a PUT makes no read, so the old aliases stayed, and counted among the session's 32 labels.

**Fix.** A write that has read nothing, and is refused for its labels, reads the record and releases them. That is a new attempt, since the store remembers the refusal under the first one's ID.

**Cost.** A PUT that really has too many tags takes a read and a second write.

**Test.** `TestAPutsTagsNeedNoRoomBesideTheUniqueValuesThatItReplaces`.
