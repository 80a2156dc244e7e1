# An OR of lookups missed a session that matched throughout

**Found by** an independent tester of the connectors (a model).

**How it showed.** A gateway that was cut off from one group for 3 s searched for the old or the new value of a tag, while a record went from one to the other. Up to 22 of 40 searches found nothing.

**Cause.** Each lookup was read at its own instant: the new before it was reserved, and the old after it was swept.

**Fix.** A search uses at most one lookup. An OR of several asks every group, where the whole filter is applied to a session at one instant.

**Not chosen.** Reading the lookups until two passes agree. A session that goes to and fro can hide from both.

**Cost.** Such a search takes a call to each group, and fails if any is down. The gateway finds a page of events' subscribers in that way, so its notices wait for a group that is down.

**Test.** `TestAnOrOfLookupsFindsASessionThatPassesBetweenThem`.
