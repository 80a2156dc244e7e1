# Bugs found

Each has a regression test.

- A claimant that could not read or fill its data directory made a new subdirectory at every attempt, without bound. Found in review; `TestClaimantLeavesNothingBehindWhileItsDiskFails`.
- routes: a new leader's rumour died unheard when its four neighbours were down (`TestAWaveOfElectionsWhileAFifthOfTheFleetIsDown`).
- routes: after a partition, a voter whose predecessors were all on the far side kept a stale map until its next slow repair (`TestRepairMendsAPartition`).
- A go-redis client that forgot TLS saw only `EOF`: it ignores errors to its greeting, so the voter's one "needs TLS" reply was spent on `HELLO`. The voter now answers the whole greeting. (`test.TestTLSAndPasswords`)
- A voter rebuilt after damage reported ready a few syncs before it had set the damaged files aside. Killed in that window, its sound new log counted as damaged, and with one more empty disk the group latched for no good reason. Found by `TestAnEmptyOrDamagedDiskIsRebuilt` on a busy disk; `TestARebuiltVoterIsReadyOnlyOnceItsDamagedFilesAreGone` failed 5 runs of 5 before the fix.
- A crowd of more than 256 honest TLS clients connecting at once could cut each other's handshakes off, since the oldest made way for the newest at once. Found in review; `TestIdleStrangersMakeWayButNotAtOnce`.
