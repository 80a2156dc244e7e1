# The refusal of a misread plan stays

`Plan.IsMisreadBy` was deleted as code that only older programs need, with its checks in `TestOneDiskFromATrialOfTheSnapshotsDoesNotOutvoteFour` and `TestRecoverDoesNotChooseBetweenHistories`.

A second reader (a model) found both tests weaker, and the product too. The plans of `939c3e24` know no sides, and that release can still share a fleet with this one, so its `recover` could give up a history unasked.
The code refuses such a command, and does not keep it running. So it is back, and the two tests are as they were.
