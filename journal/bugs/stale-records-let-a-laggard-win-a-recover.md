# Stale records let one lagging disk win a `recover`

**Found by** an independent tester of the core (a model).

**How it showed.** A voter was down while its group restarted and saved 50 keys. The witnesses were then restored. The only plan went on from that voter's disk, said that nothing could be lost, and set the keys aside. A stale record beside a lost one did the same.

**Cause.** A log that fitted the records outvoted every later one, even one that had all that they cover.

**Fix.** If three slots have such later logs and fewer fit, the plan goes on from those. Otherwise the operator must name a side, since a trial of the group's snapshots looks the same.

**Cost.** One disk from such a trial of an idle group makes `recover` ask for `--side`.

**Test.** `TestStaleRecordsDoNotLetALaggardWinARecover`.

## Records that go back to different instants

**Found by** seed 740007872 of `TestRandomRollbacksOfWitnesses`. One witness went back to before an era, and the other to just after that era had taken its record. Four disks had the era. The plan went on from the fifth, and called that no loss, so aliases were not repaired and one was given twice.

**Cause.** The first fix asked that the later era be unknown to *every* record, and was tested only with both witnesses at one instant.

| option | outcome |
|---|---|
| one record is behind the log, and none has a later owner | passes the seed. It still hides the log if a third era has taken one record and then failed |
| the log has outgrown each record that it does not fit | chosen. It is the first fix's rule, asked only of the records that object |
| any diverged log makes a plan lossy | not built. A deposed leader's last entries would close the aliases in most recoveries |

**Second guard.** Whatever the reason, a plan that passes over an unrefused log which ranks above its winner now counts as a loss. It repairs aliases, tells consumers, and sets the horizon of IDs by the clock, since stale records do not cover the lost era's IDs.

**Cost.** A disk from a trial of the group's snapshots makes a `recover` repair aliases. Plans ask for a side more often. That stalled the simulated operator, whose two surveys a slow voter refused as busy, so it now keeps to the side that it has named.

**Tests.** `TestRecordsThatGoBackToDifferentInstantsDoNotLetALaggardWin`, `TestAPlanThatSetsALaterEraAsideCountsAsALoss`, and `spec/stale.pml`.
