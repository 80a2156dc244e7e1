# Bugs found

Each has a regression test.

- A claimant that could not read or fill its data directory made a new subdirectory at every attempt, without bound. Found in review; `TestClaimantLeavesNothingBehindWhileItsDiskFails`.
- routes: a new leader's rumour died unheard when its four neighbours were down (`TestAWaveOfElectionsWhileAFifthOfTheFleetIsDown`).
- routes: after a partition, a voter whose predecessors were all on the far side kept a stale map until its next slow repair (`TestRepairMendsAPartition`).
