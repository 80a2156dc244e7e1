# One plan for either of two zones

`site lose` now [restarts the groups itself](../two-sites.md#one-command).

- `doWithout`, in `test/sites`, ran whatever `recover` the commands named, up to six times. It now allows one plan and one confirmation, and insists that the plan changes nothing. Its check that no loss is listed used to cover only the first zone, and now covers both.
- `TestAGroupThatHasNoRecordAndHasNotLatchedIsGivenItsStandIns` required that such a group be made to latch. It need not any more. `TestATakeOverWakesOnlyTheStandInsThatItNeeds` has it recovered as it is, and `TestAGroupThatATakeOverLeavesOutIsLedToRecover` keeps the old steps for the group that still needs them.

**A second reader (a model) agrees.** The plan always begins "Could be lost: nothing", so that part of `wantNoLoss` cannot fail. Its other two can, and the record of the load is still checked.
