# Folders that stay old

`recover` and `restore` now bring their folder up to date. `muster.TestAFolderFromBeforeAGrowNamesTheGroupThatItCannotAsk`, `muster.TestAnOldFolderGivesNothingBackToAGroupThatHasLostItsDisks` and `muster.TestRestoreReadsTheLogsOfALatchedFleet`
are about folders that are behind, so they now split those from the fleet's bundle first, which keeps them from catching up. No assertion has changed.
`status.golden` has the new fields `unlisted_data` and `with_authority`, which older builds ignore.
A second reader checked this. A split folder takes the same path as an old one did, and the assertions, limits and workloads are the same.

`status.golden` later gained `has_served`. The open bug of a group that is added on old disks was narrowed, so its test now uses a retired group. It also requires that the source keeps every session,
and `muster.TestResizeGivesNoSessionsToAGroupThatIsAheadOfTheFleet` that the first case serves nothing.
A second reader checked this. The old case is now a regression test that requires more, and the open one still requires that old sessions are served. The narrowing had missed a group with one empty directory, which is now fixed and tested.
