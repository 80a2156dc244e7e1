# Empty or old disks need `--dead`, and a grow admits its groups

- `TestEmptiedGroupIsNeverFormedAgain` and `TestARestoreRevivesGroupsThatHaveLostOrRolledBackTheirDisks` now name the groups whose disks they have emptied or rolled back. They check what they did before.
- The three tests of a repair of aliases that waits empty five disks, so their `recover` now has `--dead g0`.
- `TestFiveEmptyPodsDoNotShowThatTheOldOnesAreDead` required that five empty disks at IP addresses need no `--dead`, which was the bug. It now requires the flag at every kind of address.
- The tests of an added group that latches wait for the new wording of its evidence. The rig's `Enlarge` names its grow, as `muster resize` does.
- The open-bug test of a retired group expected the later of two refusals by `resize`. Its successor expects the earlier one, and also requires the group to latch.
- The open-bug test of an unfinished grow deleted the hosts' notes. Its successor also does, and requires the group to restart, whichever build began the grow.
- `TestOpenBugFormStartsAFleetAfreshIfEveryDiskAndTheRecordAreLost` now deletes the notes that its voters leave, since it stands for pods. `TestVotersThatNeverJoinedRememberTheForming` is its old case, and requires a refusal.

A second reader checked these against the old tests, and found each as strict: only a flag or a wording has changed, or a test now requires what it used to show to be false.
