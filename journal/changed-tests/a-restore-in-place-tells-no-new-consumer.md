# A gateway's test restores another fleet's backup

`TestAFirstSubscriptionReportsNoLossForAnEarlierRestore` needs a group that tells every new consumer of a loss. It got one by restoring a fleet's own backup over empty disks, which was [the bug](../bugs/every-later-consumer-is-told-of-a-loss.md).
It now restores another fleet's backup, where that is right. Its assertions are unchanged.

**Second reader.** As strict (a model, by reading). It still waits until the gateway has reported the `missed` of the restore, so it cannot pass without the case that it is about.
