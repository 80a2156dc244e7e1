# After a recover that loses nothing, ordinary load fills all five disks

**Found by** the outside review of `6876a3c`.

**How it showed.** After a power cut and a `recover`, the group served until its new logs had grown, and then every voter ran out of room.

**Cause.** A `recover` set every voter's old log aside, and nothing deleted it.

**Fix.** The promise now says to set aside only what the new era does not continue. Once it is seated, the voter fences the old subdirectories, reads them, and
deletes those whose log is undamaged, is of one of the group's own eras, and ends no later than the group came in that era. A founder that gives up sessions because of the record of moves keeps its log.
A first version set them aside and deleted them afterwards, so that a crash in between kept them for good. Random runs on small disks also found that `superseded_storage = "rebuild"` took
any `recover`, and any missed founding, for another history. It now asks whether the disk held or promised the era before.

**Cost.** One more read of the old log, in the background. Manifests gain the field `unless_continued`; an older build ignores it, and keeps everything.
What a `replace`, a `restore` or a lossy `recover` sets aside still takes room until an operator deletes it, which the status of a full voter now says.

**Tests.** `sim.TestARecoverSetsAsideNoLogThatItContinues` and `sim.TestALogThatARecoverDoesNotContinueIsKeptThroughInterruptedRejoins`.

**A second reader** found that the founder judged whether it had given up sessions by the size of its store. Taking a parcel back can raise that by more, and no disk then kept the dropped sessions for the operator.
It now goes by what was dropped (`session.TestAFoundingSaysThatItGivesUpSessionsThoughItsStoreGrows`).
