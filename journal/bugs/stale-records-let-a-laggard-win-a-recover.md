# Stale records let one lagging disk win a `recover`

**Found by** an independent tester of the core (a model).

**How it showed.** A voter was down while its group restarted and saved 50 keys. The witnesses were then restored. The only plan went on from that voter's disk, said that nothing could be lost, and set the keys aside. A stale record beside a lost one did the same.

**Cause.** A log that fitted the records outvoted every later one, even one that had all that they cover.

**Fix.** If three slots have such later logs and fewer fit, the plan goes on from those. Otherwise the operator must name a side, since a trial of the group's snapshots looks the same.

**Cost.** One disk from such a trial of an idle group makes `recover` ask for `--side`.

**Test.** `TestStaleRecordsDoNotLetALaggardWinARecover`.
