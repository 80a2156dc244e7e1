# A lost zone latches shared hosts

`TestTwoZonesAreLedPastOldDisksInBothFarSlots` switches the west off to copy two disks, and on again. The west has three voters of the witness, and the other two run on, so [the witness latches](../witnesses-beside-data.md#one-rule-for-all-who-share).
The test was written beside that rule, and expected no operator there. It failed for that reason, and not for load.

It has the same faults and limits. It now requires that latch, and ends it with `--not-restored`, as `status` says. After its power cut of all hosts it still allows no latch.

The rig's `PowerOff` unplugged the hosts, and then killed them one by one. On a busy machine the last could run on alone for long enough to latch, which is no power cut. It now freezes them all first. That was found by reading.

No second reader has checked this yet.
