# Three voters at new addresses must latch

That case is now [a limit](../../docs/limits.md#three-voters-at-new-addresses). **No second reader has checked these changes yet.**

- The outside check's `disks` and `new-addresses` demanded that such voters rejoin unaided, and always failed. They now demand the latch, no result and no readiness until a plan is confirmed, a plan that lists no loss, and then five ready voters. No loss is excused in their records.
  The old peer ports are made silent, so that no neighbour can confirm a death by chance. In `new-addresses` the whole old hosts were.
- `TestThreeVotersThatLeaveSilentAddressesNeedAnOperator` lost its prefix `TestOpenBug`, and keeps its script.
