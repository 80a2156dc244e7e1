# A lost zone latches shared hosts

`TestTwoZonesAreLedPastOldDisksInBothFarSlots` switches the west off to copy two disks, and on again. The west has three voters of the witness, and the other two run on, so [the witness latches](../witnesses-beside-data.md#one-rule-for-all-who-share).
The test was written beside that rule, and expected no operator there. It failed for that reason, and not for load.

It has the same faults and limits. It now requires that latch, and ends it with `--not-restored`, as `status` says. After its power cut of all hosts it still allows no latch.

The rig's `PowerOff` unplugged the hosts, and then killed them one by one. On a busy machine the last could run on alone for long enough to latch, which is no power cut. It now freezes them all first. That was found by reading.

**Second reader.** Sound (a model, by reading, without a run). Three shared hosts that crash while another runs on are [a proved limit](../../docs/limits.md#a-crash-of-three-shared-hosts), so the test asked for what promise 5 forbids.
That step only prepares the old disks. The latch is required and not just allowed, and `recoverAll(false, ...)` confirms only a plan that keeps the records. It would also recover a data group that had latched in the same plan, so that step is a little less strict about those.
What the test is for is unchanged: after the power cut it runs nothing but the `replace` that `status` names.
`PowerOff` still unplugs before it kills, so no peer sees a connection close. The freeze is a loop of signals, which narrows the gap between hosts and cannot close it.
