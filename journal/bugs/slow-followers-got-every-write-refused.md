# Two slow followers got every write refused, and renewed sessions expired

**Found by** an independent tester (a model).

**How it showed.** A group was 85% full, and two followers had 20 Mbit a second. About 20 s later the leader answered every write with `OOM`, for over a minute, with three sound voters. Renewals of TTLs were refused too, so sessions expired under their owners.

**Cause.** The leader held its store, the old records of two snapshots, and a store's worth of entries. That passed 70% of its bound, and nothing gave memory back.

**Fix.** At that mark the governor first has the voter give something up, collects garbage, and looks again. The entries that no transfer needs go first, and then one transfer at a time, the least advanced first. It refuses clients only when nothing is left, or at 80%.
A transfer that was given up waits until no other is being sent, so two that do not fit together take turns. A write that only renews a TTL is never refused for short memory.

| option | why not |
|---|---|
| end a transfer once the entries after it have been cut | two views and the entries pass the mark before that |
| give up all transfers at once | two rebuilds that each fit alone would never end |
| hold log time while memory is short, in place of admitting renewals | expiry is what frees memory, so a crowded cgroup would stay full |

**Cost.** A voter that is behind may need more snapshots, and does not catch up while one does not fit beside the writes. A full store still refuses a write that brings a value, even if it has a TTL, so an owner that gets `OOM` must renew with `SESSION.TOUCH`.

**Tests.** `TestALeaderThatIsShortOfMemoryLetsVotersThatAreBehindTakeTurns`, `TestNoWriteIsRefusedWhileThereIsSomethingToGiveUp` and `TestAVoterShortOfMemoryLetsNoSessionExpireThatIsBeingRenewed`.
