# A repair that suspects both sessions takes the alias from the live one

**Found by** a second reader, who was trying to break someone else's fix.

**How it showed.** A second reader rolled group 0 back, which brought back a deleted session and its reservation. The alias had passed to a session of group 1. The `recover` was killed before its repair, and `recover --all --aliases` then took the alias from the live session.

**Cause.** The repair always chose a loser, and went partly by what its own command suspected. With `--all` that is every hash slot.

**An attempt that failed.** We ranked the two sessions: a group's own recovery counted most, then a closing by a parcel, and then the command's suspicion. The live session still lost below feature level 4, where nothing is closed.
It also lost if its hash slot had moved into the recovered group and the old session's had moved out. And two repairs from different folders had different suspicions, so each could take the alias from another session.
No ranking can work, since in some runs the repair sees the same signs as in one that needs the opposite answer. Versions cannot say which session got the alias later, since each group has its own counter, and a session does not keep its token.

**Fix.** The repair no longer guesses ([contest.go](../../internal/operate/aliases/contest.go)). There are two ways to explain a pair, and it takes the alias only if exactly one is possible:

- The session without the reservation has come back. Its hash slot must have gone back for that.
- The one with the reservation has come back. Both its hash slot and the alias's must have gone back for that, since the live session's reservation was lost.

Only the fleet says what may have gone back, in one look after the listing. At level 4 the closings say it. Below that, the roster shows whether a group was ever recovered, which casts doubt on its own hash slots and on all that have ever moved.
A plan or a flag only says which aliases to look at, so two repairs never choose opposite losers.

Otherwise the repair finishes the rest, lists the pair, and reopens only the groups that have no part in it. The operator settles it with `--take`. Two operators could give opposite orders at once,
so such an order reads the loser, raises the keeper's version, and writes the loser only if that is unchanged. At least one of the two writes then fails.

**Two more windows** were found by reading, and are shown only by unit tests:

- The `recover` of a serving group closes it, has it drop its stale hash slots, and closes it again. Another repair could reopen it before the loss, and a kill then left it open with no repair owed. No repair now begins while a closed group is out of line, from whichever folder.
- A repair covers only its plan's hash slots in a group that its own `recover` closed. It did so too if that group had been recovered again meanwhile, and then reopened it. It now tells its own recoveries from later ones.

**Cost.** Availability: one undecided alias keeps up to three groups, and those that the same recoveries have closed, refusing all commands on aliases until an operator has chosen. After a lossy recovery of the whole fleet, every pair needs such a choice.
So does a pair that no known recovery explains, which used to be settled by the group that the operator named. Groups that are not closed go on answering meanwhile. A repair that finds a pair looks at the whole fleet again, once or twice.
If a `recover` of a serving group is killed after it has closed the group, `recover --aliases` is refused until that `recover` has been repeated, and says so.
A loss below feature level 4 that [no roster shows](lossy-recover-breaks-aliases.md) can still mislead one, in one narrow case.

**A second reader** ran the real choice against a random model of handovers, rollbacks, moves, upgrades and killed repairs. With [one more fix](an-upgrade-hides-a-loss-from-the-repair.md), 40,000 runs decided 9,232 pairs, and no live session lost to one that had ended.
The model has no heirs, and no rollback across a move. The recovery of one group, with no move before its repair, needs no choice by hand: in the audit, under load, it left at most two pairs, and the repair decided them.
The audit's operator now answers when it is asked.

**An old `--take` also settled a later pair** of the same alias and keys, in which the other session may be the live one. A code now includes a digest of the map of hash slots and of each group's last recovery, so the repair asks again after any recovery or move.
The sessions' versions would not do, since a live session is written all the time, and each choice raises them. `TestARepairAsksAgainIfItsCodesAreFromBeforeTheLastRecovery` and `recovery.TestAnOperatorsCodeDoesNotOutliveTheNextRecoveryOrMove` show it.
A second reader looked for a code that goes stale before it can be used, and found none. Writes, elections and restarts leave the digest alone, and no move from that folder runs during a repair. A recovery or a move anywhere in the fleet does void it, as does an empty group that stops or starts serving.

**Tests.** On real voters: `TestBelowLevel4ARepairOfAllGroupsTakesNoAliasFromALiveSession`, `TestAfterMovesBothWaysASoundReservationDecidesWhoKeepsAnAlias`, `TestARepairThatCannotTellWhoKeepsAnAliasAsksTheOperator`,
`TestTwoOperatorsWhoChooseOppositeLosersAtOnceLeaveEachAliasOnOneSession`, `TestTwoRepairsInStepThatAreGivenOppositeLosersLeaveEachAliasOnOneSession` and `TestARepairOfAllGroupsAfterAKilledRecoverTakesNoAliasFromALiveSession`.
Unit tests: `aliases.TestASessionLosesAnAliasOnlyIfItAloneCanHaveGivenItUp`, `recovery.TestARepairDoubtsEveryHashSlotThatALossMayHaveReached`, `recovery.TestNoRepairBeginsBetweenAGroupsClosingAndItsLoss`
and `recovery.TestARepairCoversAllOfAGroupThatHasBeenRecoveredAgainSinceItsPlan`.
