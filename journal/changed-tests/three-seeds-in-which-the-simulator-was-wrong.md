# Three seeds in which the simulator was wrong

All are of `TestRandomMoves` at `d293baa6`.

- **89011031.** A power cut kept only the second of a file's two renames, so it had two names, but `memfs` still counted one link. Removing one name then truncated the file.
  The real `RemoveGradually` truncates only a file that has no name left. `memfs` now counts both, and the power cut is as harsh as before (`memfs.TestAFileThatAPowerCutLeavesWithTwoNamesSurvivesTheRemovalOfOne`).
- **89011224.** The check `refused-counts` already forgot what a process had said, once an operator's order had given the slot to another process in its directory. But it noted the same status again at the next claim, though no leader had refused that storage since.
  The failing process had itself been named by `replace`, too. The old status now counts again only after a leader has sent that process another refusal. The check of the storage itself is unchanged.
- **89014344.** A plan ended a move without its source, since the target had the only copy. A late copy of that order then reached the recovered source, which did nothing and said that it contradicted what it knew.
  That is true, and no command would send the order again. The check `conflict` now accepts that answer, only from a destroyed source, and only for a move that a plan has ended in that way.

A second reader checked these by reading. The first mends the model of the disk, and changes no check. The other two each widen an excuse, by one case in which the answer is true, and neither touches a check of the clients or of the storage.
Another reader agreed, and narrowed the second: the excuse now also ends as soon as the status gives other grounds, or none.
A further reader checked that by reading: every run that failed the check before still fails it.
