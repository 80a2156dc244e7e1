# A restart beside voters that are behind stops a group

**Found by** recreating a fault that users of other stores have met.

**How it showed.** A group wrote 24 Mbit/s, and two followers could receive only 16. After 20 s `status` still called it healthy, and exited with 0. `restart` then stopped one of the three sound voters, and writes waited for 14 to 19 s.

**Cause.** Every gate counted the voters whose state is `serving`, which says only that a voter has its seat and a leader. The guard of evictions asked `/readyz`. That notices a slow link, but not a slow disk,
since a follower applies entries before its own disk has them.

**Fix.** A voter is up to date if it stores what its group had committed when it was asked, within the time that `/readyz` allows. A look at a group marks the others as `behind`, which makes the group degraded.
`status`, `restart`, `upgrade`, the rollout on Kubernetes, moves of voters and `site return` all go by that mark. The guard has no credential to read a status with, so it asks `/readyz?up-to-date`.

| option | verdict |
|---|---|
| A limit on `lag_entries` | Rejected. An entry is a round, of any size, so no number suits both a busy and a quiet group |
| The leader names its laggards | Rejected. The leaders of the last release would not, and an upgrade is the commonest restart |
| `/readyz` for each voter in each look | Rejected. It costs five quorum rounds and receipts, and misses a slow disk |
| Ask the leader again until its `lag` shows each voter past the first answer | Chosen |
| Hold up moves of hash slots too | Tried, and taken back. They stop no voter, and `TestATargetsStolenKeysCannotHaveAParcelDropped` failed whenever its dead voter had missed an entry |
| Make plain `/readyz` wait for the disk | Rejected. A pod with a slow disk would come and go in its service, though it answers correctly |

On the same links `status` now says "degraded", `restart` waits, and the longest write took 0.1 s.

**Cost.** Under load a look asks each leader once or twice more, and takes 50 to 100 ms longer. With a voter that is behind it takes a second longer.

**Tests.** `TestAGroupIsHealthyOnlyIfItsVotersAreUpToDate`, `TestNoVoterIsStoppedWhileOthersAreBehind`, `TestARestartWaitsForVotersToCatchUpUntilItsTimeout`, `TestARolloutStopsNoVoterWhileAnotherOfItsGroupIsBehind`,
`TestAReturnRelievesNoStandInBesideAVoterThatIsBehind` and `sim.TestAFollowerWithASlowDiskIsReadyButNotUpToDate`.
