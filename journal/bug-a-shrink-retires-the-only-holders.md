# A shrink to two groups retired the only holders of a group's marks

**How it showed.** Group 0 could not reach group 1 over UDP, so only group 2 stored its marks. `resize --groups 2` succeeded, and group 2 was stopped. Group 0 was then put on older disks, and served them with no latch.

**Cause.** A group's neighbours are the two before it, which no shrink retires first. But groups 0 and 1 have group 2 for a neighbour, and the command did not look at who had their marks.

**Fix.** Before a shrink to two groups changes `fleet.toml`, each of the two must have holders in the other that are storing its marks. Afterwards it waits until each leader has had a new mark stored there, and only then reports success.

**Cost.** Such a shrink stops, with the hash slots moved and no group retired, while one of the remaining groups stores no marks. It can be run again.

**What is left.** A holder counts as storing until it has been silent for a second or two. If the other group stops storing just then, the last writes have their mark only in the retired group, and the command fails only after it has retired that.
This is the case of [holders that lose a mark](bug-rollback-that-no-mark-shows.md). On Kubernetes the check comes only before the code for `--confirm` is printed.

**Test.** `TestAShrinkDoesNotRetireTheOnlyHoldersOfAGroupsMarks`.
