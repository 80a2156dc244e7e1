# A witness with three disks no longer restarts its groups

These tests required that groups restart by themselves once a witness has been restarted from three disks. That [could lose writes unnoticed](../bugs/three-disks-of-a-witness-vouch-for-a-group.md).

| test | change |
|---|---|
| `TestNothingIsLostInPowerCutsThatLeaveAZoneDark`, which is renamed, `TestAZoneThatWasOnlyCutOffIsLostAndReturnedByCommandsThatAreKilled`, `TestAZoneThatIsGoneForGoodIsReplacedByAnother`, and the dark zone of `deploy/kubelab` | After a power cut they confirm `recover --all` if `site lose` asks for it. Their faults, load and checks are the same, and excuse no lost write |
| `TestAWitnessWithThreeCurrentDisksKeepsItsRecordsInDoubtUnlessToldOtherwise`, which is renamed | The group must latch, and have all its writes after its recovery |
| the sites of `tools/promises`, and the power cut of `tools/zones` | They recover the groups too. Until those serve, the first lets a call get `ErrTooLate` |
| the simulator's referee | Once records have been in doubt, groups may latch |

A second reader (a model) found this **weaker** than it said, in two ways.

- One record in doubt turned off the referee's check that each hash slot has one owner, for the rest of the run. That excuse is gone: every census is checked as before.
- The loop in `deploy/kubelab` ignores a failed `recover`, for up to five tries. It still does, so it checks that `site lose` succeeds in the end, but not that each `recover` does.

`TestADeadHostThatCouldNotBeRevokedIsGivenNoVoters` recovers its witness from three disks too, so it now also recovers its group.

`TestARecoveryFencesTheSoundRecordBesideOneInDoubt` required that the new era list the sound record. A founder now takes records that it does not list. So the test requires that the new era own that record, with every deletion held back.

A second reader (a model) found the last test stricter, since it looks at the witness itself. The one before still reads every canary, but is **weaker** about restarting unaided, as the product is.
