# Snapshots from before the witnesses were parted still hold them

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** `rebalance` moved the witnesses to their own hosts. All data hosts then went back to snapshots from before that, and served old data for 5 s, until they met the real witnesses. `recover` offered two sides that looked the same.

**Cause.** Such a snapshot has whole witnesses, and files that name no other. That is [a limit](../../docs/limits.md#witnesses-that-go-back-too): a power cut at the instant of the snapshots leaves the same bytes. But nothing told the operator that those snapshots stay dangerous.

**Fix,** of that part only. `rebalance`, the manual and the upgrade's steps say to delete them. Each side in `recover` has its addresses.

**Cost.** A survey's side has one more field.

**Test.** `TestRecoverHasNoPlanUntilOneOfTwoHistoriesIsNamed`, and the test of parting in `test/sites`.
