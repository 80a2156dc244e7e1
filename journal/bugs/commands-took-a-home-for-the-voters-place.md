# Commands took a slot's home for the place of its voter

**Found by** an independent tester (a model), at `07abe896`.

**How it showed.** With an heir seated, a take-over said that a group had too few disks, and waited for the dead home. `site drain` never moved an heir's leadership. `rotate` never accepted an heir's or a stand-in's certificate. `site return` skipped a slot that an heir had taken in mid-move, and `rebalance` named `site return`. `site status` said that nothing would stop without a zone that had every far voter. Once every home of a group had died in turn, `status` called all its heirs down.

**Cause.** Each of those read `fleet.toml`, and not the roster. `site status` also counted only quorums.

**Fix.** `site` keeps the post at which the roster has each voter, or without a roster a running heir's, and reads its costs from [the table of places](../placement-table.md). A voter works out who should lead from its roster's addresses. `rotate` compares with the certificate of the voter's host. A look that finds no roster asks the heirs too, and commands exchange the fleet's files with a host that has only heirs.

**Cost.** A voter compares five addresses in each turn. A look at a group that is down asks up to five more.

**Test.** `TestAnHeirCountsWhileItsGroupIsDown`, `TestAnHeirOnADrainedHostLeadsLast`, `TestAnHeirShouldHoldItsOwnHostsCertificate`, `TestASlotThatAnHeirTookInMidMoveReturns`, `TestTheLossOfEveryFarVoterCountsAsAStop`, `TestAHostThatRunsOnlyAnHeirIsAskedToo` and `TestALookAsksTheHeirsIfNoHomeAnswers`.
