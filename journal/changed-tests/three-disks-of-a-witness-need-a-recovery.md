# A witness with three disks no longer restarts its groups

These tests required that groups restart by themselves once a witness has been restarted from three disks. That [could lose writes unnoticed](../bugs/three-disks-of-a-witness-vouch-for-a-group.md).

| test | change |
|---|---|
| `TestNothingIsLostInPowerCutsThatLeaveAZoneDark`, which is renamed, `TestAZoneThatWasOnlyCutOffIsLostAndReturnedByCommandsThatAreKilled`, `TestAZoneThatIsGoneForGoodIsReplacedByAnother`, and the dark zone of `deploy/kubelab` | After a power cut they confirm `recover --all` if `site lose` asks for it. Their faults, load and checks are the same, and excuse no lost write |
| `TestAWitnessWithThreeCurrentDisksKeepsItsRecordsInDoubtUnlessToldOtherwise`, which is renamed | The group must latch, and have all its writes after its recovery |
| the sites of `tools/promises`, and the power cut of `tools/zones` | They recover the groups too. Until those serve, the first lets a call get `ErrTooLate` |
| the simulator's referee | It counts records in doubt as lost, so their groups may latch |

A second reader (a model) found two of these **weaker**. As after any loss of records, one in doubt turns off the check of every census for the rest of that run, though answers are still checked for two owners.
And `deploy/kubelab` tries a failed `recover` again, up to five times, whatever its error.
