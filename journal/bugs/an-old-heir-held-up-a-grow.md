# An heir's old files kept a grow from ending

**Found by** an independent tester (a model), at `07abe896`.

**How it showed.** An heir held a slot of a group that a shrink retired. When a grow added the group again, the heir started on its old files, and the grow refused to form the group beside it.

**Cause.** The heir's mark outlived the group.

**Fix.** A host removes the mark when it stops a retired group's heir, which it does only once that group is known to be empty.

**Cost.** None. A host that is down throughout the shrink keeps its mark, and its files must then be moved away by hand.

**Test.** `TestAnHeirOfARetiredGroupDoesNotStartWhenThatIsAddedAgain`.
