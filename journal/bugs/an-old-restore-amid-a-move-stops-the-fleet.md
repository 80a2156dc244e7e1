# An old release's `restore` amid a move stopped an upgraded fleet

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** The voters had been upgraded, `roll_call` was `manual`, and a move was stuck. The `restore` of `85a9e87a` closed one group, and latched the other. The new command then finished it, with every session.

**Cause.** Not proved. A move is now announced in its target's records, and the old command probably reads those hash slots as owned.

**Fix.** Commands from before `edbca18c` [are no longer served](../one-release-back.md). Their orders to restore name no era, so every voter refuses them, and no group is closed.

**Test.** `TestTheRestoreOfAnOlderReleaseIsRefused`.
