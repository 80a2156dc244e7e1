# An heir's old files kept a grow from ending

**Found by** an independent tester (a model), at `07abe896`.

**How it showed.** An heir held a slot of a group that a shrink retired. When a grow added the group again, the heir started on its old files, and the grow refused to form the group beside it.

**Cause.** The heir's mark outlived the group.

**Fix.** A host removes the mark when it stops a retired group's heir, which it does only once that group is known to be empty.

**Cost.** None. A host that was down in the shrink removes the mark when it reads that the group is retired.
One that is down until the grow has begun never reads that. It sees what it would if its group had lost every other disk, so it resumes the heir, and the files must be moved away by hand. To tell the two apart, `fleet.toml` would have to count each group's lives.

**Tests.** `TestAnHeirOfARetiredGroupDoesNotStartWhenThatIsAddedAgain` and `TestAHostThatWasDownInAShrinkForgetsItsHeir`.
