# Bugs found

Each has a regression test.

- A claimant that could not read or fill its data directory made a new subdirectory at every attempt, without bound. Found in review; `TestClaimantLeavesNothingBehindWhileItsDiskFails`.
