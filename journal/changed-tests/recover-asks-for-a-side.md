# `recover` asks for a side

The open bug's test of four disks that outvoted one is now `TestRecoverDoesNotChooseBetweenHistories`. It has the same disks, and requires that the write is kept.

The simulator's operator, which confirms plans unread, now names the first side if a plan lists several. That is the side which the plan used to choose, so every other scenario recovers as it did.
`TestOneDiskFromATrialOfTheSnapshotsDoesNotOutvoteFour` drops the new field too, where it plays an older build.

The referee no longer lets three vanished addresses excuse a latch if roll calls are fenced, which is stricter. `TestRandomWithWitnesses` draws that setting, so its seeds take other paths than before.

**A second reader** found them as strict. The open bug's test allowed a loss that the plan named, and now allows none.
