# A hung data disk kept its host's witnesses from starting

**Found by** an independent tester (a model), at `07abe896`.

**How it showed.** A data disk was mounted and did not answer. `muster up` printed nothing and started nothing, so the fleet stayed down for want of that host's witness.

**Cause.** Four steps of its start looked at the data directories, on the goroutines that start every voter.

**Fix.** Each first asks whether the disk answers, with a look on another goroutine. A disk that does not answer within a second holds up only its own voters. A late answer counts for the next try.

**Cost.** Such a host starts its witnesses a second late. A disk that hangs just after it has answered can still block the start.

**Test.** `TestADiskThatHangsHoldsNobodyUpAndASlowOneIsWaitedFor`.
