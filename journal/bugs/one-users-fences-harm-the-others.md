# One user's fences harmed the others

**Found by** independent testers of access and of the operator's tools (a model).

**How it showed.** One user took all 4,096 places, and another could not fence. With 4,000 fences of one owner it made another's writes a hundred times slower. And its `OWNER.UNFENCE` used up an ID of another user's.

**Cause.** No prefix confines an owner's name. So all users shared one count, one unsorted list for each owner, and one space of IDs.

**Fix.** A user with prefixes gets no new fence once it has as many as there are places left. An owner's fences are sorted, and searched by halves. From feature level 6 a fence's ID covers its user's prefixes, and a reply from before is still found by the very same write.

**Cost.** Beside another writer, one user can have 2,048 fences in a group.

**Test.** `frontend.TestOneUserCannotTakeEveryPlaceForAFence`, `session.TestAnOwnersThousandsOfFencesCostLittleMoreThanAFew`, `session.TestTheSearchOfFencesAgreesWithLookingAtEach`, `session.TestAFenceCannotUseUpTheIDOfAnotherUsersWrite`.
