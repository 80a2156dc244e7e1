# A power cut during pruning could leave a subdirectory with two names

**Found by** one of the project's own tests or drills.

**How it showed.** In a random test of four processes in one directory, a scan found a subdirectory with no manifest, and so reported damage. No log was lost.

**Cause.** Pruning fenced a subdirectory and then hid it, with no sync between the two renames. The simulated disk may keep any subset of a directory's unsynced changes, and kept only the second.
The subdirectory then had both its first name and its hidden one, and was emptied under the latter. A file system that journals renames in order would not do that.

**Fix.** The fence is synced first, as it is in reclaiming.

**Cost.** One more sync for each subdirectory that is pruned, in the background.

**Tests.** `datadir.TestAPowerCutDuringPruningGivesNoSubdirectoryTwoNames`, which fails without the fix, and `datadir.TestASalvageBesideOtherProcessesLeavesALog`, which found it and now passes 20,000 runs.
