# A refused copy took the slot once its original died, where superseded storage is rebuilt

**Found by** a developer or a reviewer, during the work on a related bug. No closer record was kept.

**How it showed.** With `superseded_storage = "rebuild"`, a copy of a live voter said that it was refused. When the voter died, the copy was rebuilt, seated and ready, and no operator had named it. Promise 3 says that a copy never reports ready.

**Cause.** The setting made superseded storage count as empty, whatever had happened to it before.

**Fix.** A claimant that is refused beside a live voter, and whose storage would be admitted only because of that setting, writes `barred` into its manifest before it reports the refusal.
Such storage is superseded from then on, in a claim and in a roll call, and after a restart too. The process also declines an admission that a claim from before the bar has won.
The bar does not touch storage that has the current seal, so a voter in the same directory still restarts. It goes when `muster replace` sets the old files aside.

**Cost.** A backup that is started while its voter still answers needs `muster replace`, as it does by default. One that is started afterwards is rebuilt as before.
The manifest and the summary have one more field. An older build ignores it, so a leader or a copy of that build behaves as before.

**A second reader** broke the fix in two ways in the simulator, and mended both.

- A leader that had slept through its own replacement took its successor's storage for an old copy of its own. A voter on its own disk then barred that disk, and said that it was refused for good. The claimant now ignores that ruling if its log has a later term.
  If its log cannot show one, the leader first [shows a quorum](a-sleeping-leader-condemns-a-damaged-disk.md), which costs the rebuilding of a damaged backup one round (`sim.TestALeaderThatSleptBarsNoStorageOfItsSuccessor`).
- Only the process that had written the bar declined a late admission, so a second one on the same copy joined. Each now reads the whole directory (`sim.TestAProcessOnStorageThatAnotherHasBarredIsNotRebuiltOnALateClaim`).

The bar held when it fell between a survey and its roll call, and a `recover` lifted it. A late ruling can still write it into a directory that a second process shares with the live voter. That kept neither the voter's restart nor the group's from going ahead.
Another reader went through those two fixes, by reading only, and found no fault. Neither changes anything unless superseded storage is rebuilt, and a claim that waits for the round is judged again after it.

**Test.** `sim.TestACopyThatWasRefusedIsNotRebuiltUntilAnOperatorNamesIt` and `sim.TestACopyThatWasRefusedIsNotRebuiltOnALateClaim` fail without the fix. `test.TestAFleetMayOptInToRebuildingSupersededStorage` shows it with real voters.
