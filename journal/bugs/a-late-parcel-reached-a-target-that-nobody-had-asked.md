# A late parcel reached a target that nobody had asked

**Found by** the author of [the first fix](a-lost-sources-late-parcel-made-a-second-owner.md) (a model), in the simulator.

**How it showed.** A move's source lost its disks and its records while its last batch was in the network. Both groups then served the hash slot in three cases: the target was paused during the recover, it had been recovered too and got the batch twice, or the command was a restore.

**Cause.** Only the target's store knew of the announcement, and only `recover` asked it.

**Fix.** The target's records show the hash slots as awaited, and the source sends no piece until that is settled. So every census has it, and nothing asks the targets any more.
A batch also names the era of the target that asked for it. Any other era takes it only as an announcement. `spec/parcel.pml` checks both rules.

**Not chosen.** A fourth state on the wire: a witness of `85a9e87a` would refuse such a note, and its group would then get no receipts. So an awaited run is written as an owned one with a target, which no build had used.
Demanding `--dead` for each silent group would rest on a word that is easily wrong.
Announcing before the freeze is settled would save time. But the announcement would then hide the target's own frozen parcel of those hash slots, while the source could still lose its install.

**Cost.** Each move stays frozen for one more note to each of the target's witnesses, and a poll of at least 5 ms.
Both groups now wait for a silent witness, which broke the four seconds of `TestAWitnessThatFallsSilentHoldsUpAMoveForSecondsOnly`. So a target drops such a witness after two seconds, and not three.
While a parcel is awaited, a command of `85a9e87a` takes its hash slots for disputed.

**Test.** `TestALateParcelMakesNoSecondOwnerThoughTheRecoverCouldNotReachItsTarget`, `TestALateParcelMakesNoSecondOwnerInARestore`, `TestALostSourcesLateParcelMakesNoSecondOwner`, `TestNoPieceIsSentUntilEveryRecordOfTheTargetAwaitsIt`.
