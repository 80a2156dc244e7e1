# Three voters at new addresses must latch

That case is now [a limit](../../docs/limits.md#three-voters-at-new-addresses).

- The outside check's `disks` and `new-addresses` demanded that such voters rejoin unaided, and always failed. They now demand the latch, no result and no readiness until a plan is confirmed, a plan that lists no loss, and then five ready voters. No loss is excused in their records.
  The old peer ports are made silent, so that no neighbour can confirm a death by chance. In `new-addresses` the whole old hosts were.
- `TestThreeVotersThatLeaveSilentAddressesNeedAnOperator` lost its prefix `TestOpenBug`, and keeps its script.

**A second reader (a model) agrees that the old demand was wrong, and made the new one stricter.** The ban covered only the voters that had moved. It ended three seconds before any plan was confirmed, and a group that then restarted by itself, or had been offered no plan, would have passed.
The ban now covers the whole group and its clients. A plan must be shown, the group must still be latched, and the plan is confirmed at once. The renamed test is as strict, and so is `TestOpenBugARestoreThatNothingRemembersCanShareItsTag`, which gained its prefix in that change.
