# A recover that lost writes broke the aliases of sessions in other groups

**Found by** the outside review of `6876a3c`.

**How it showed.** The recovered group had lost a reservation, so a look-up missed a live session of an intact group, and a second session could take its alias.
Or it brought back a deleted session whose alias had passed on, and both carried it for good. The plan mentioned neither.

**Cause.** An alias's invariant spans two groups, and `recover` reconciled only hash slots.

**Fix.** If the plan may lose writes, it warns of aliases, and the command ends with a repair (`internal/operate/aliases`). That is an ordinary client:

1. It revokes a new token for each pair of a hash slot and a group of which either may have gone back. No earlier token can add an alias after that.
2. It lists the fleet's sessions, and reserves again each alias that has to do with those hash slots.
3. Where two sessions carry one alias, it takes it from the one that has come back, and prints that. [If it cannot tell which that is](a-repair-of-all-groups-takes-a-live-sessions-alias.md), it asks the operator.

`recover --aliases` runs the repair alone, for when a group was down or the command was stopped.

**Cost.** A lossy recover of one group now lists every session of the fleet, and makes about 100,000 small writes, or half of that in a fleet of one group. It was not timed on a large fleet.
Those writes took about 40 s under the race detector on two cores, so a fleet in which no session carries an alias is spared them. A token for its very first alias is then not revoked.
Each recovered group then keeps a revoked number for all 16,384 hash slots, as after a restore. A client that holds a token must reserve again.

**A second reader** found that the group served wrong look-ups until the repair ended, and for good if a group was down. Reading also showed that the listing could miss an alias that was passed on behind it. So:

- The founding closes the group to aliases (`session/recoveries.go`), and only the end of a repair opens it. Parcels take that state along. `status` says what to run.
- After the listing, the repair reads each group's heirs at one instant. No test forces that race.
- If every group has feature level 4 and no move is stuck, one write to each group revokes the tokens, in place of the 100,000. A fleet with no alias yet is then no exception.

That costs availability: the group's aliases wait for the repair, which needs every group, and an operator if one was down. It also costs the rollback, since the state needs feature level 4.
We first meant to keep it among the revoked tokens, which older builds would have stored unchanged. But they refuse a parcel that has such an entry, so moves would have stuck after a rollback.

**A third reader** found that [the repair could not log in from the operator's pod](operators-pod-cannot-reopen-aliases.md). Reading found no way for replicas to diverge, for a voter of 6876a3c to be given the new
operations or items, or for a named user to close or enter a group (`frontend.TestANamedUserCannotEnterAGroupThatIsClosedToAliases`). In a real fleet of one new group, one of 6876a3c and one mixed, a lossy recover of the first and of the last each ended in health, and look-ups were right.
Any full group refused the repair's reservations, and so kept another group closed. It now renews them, and makes lost ones again within its overdraft (`frontend.TestAFullGroupDoesNotHoldUpARepairOfAliases`). Taking an alias from a session still needs room.
Three more faults were found by reading, and later reproduced: [a move waits for an upgrade](a-move-out-of-a-recovered-group-waits-for-an-upgrade.md), [a look-up waits needlessly](a-lookup-waits-for-a-group-recovered-while-serving.md), and [a forged era spoils a snapshot](a-forged-era-makes-a-snapshot-unloadable.md).

**A session that had come back still listed its old aliases** until the repair, even one that had passed to another. A closed group now refuses a `SESSION.DESCRIBE` or a page of `SESSION.LIST` that would show an alias.
That costs much availability: the Go client's `Get`, `List` and `TakeOver` of such sessions wait for the repair, and so for as long as any other group is down. `SESSION.GET`, plain reads and writes are served.
An older Go client's `Ping` can wait too, since it is a listing. Expiry events are not held back, since an event's aliases may always have passed on.
A serving group with a voter down was also left open, since that voter could not show its feature level. Its roster now answers for it.

The simulator's recovers after a disaster now close their group, as the command's do. It checks at every commit of a fleet that no two sessions would be described with one alias, and no disaster excuses that.
It has no repair, so its other checks of what clients see are still suspended after writes have been lost.

**During a resize the repair took over 54 s in the audit,** since any unfinished move made it revoke tokens one by one. It now waits up to ten seconds until no parcel is on its way, and uses the counters of the groups that own the hash slots then.
Only a move that is stuck still takes the slow way (`TestARepairBesideAMoveThatHasNotBegunRevokesTokensInOneWriteAGroup`).
`recover --aliases` also passed over the hash slots that a closed group had been ordered to give away, and then reopened it (`TestARepairCoversTheHashSlotsThatAClosedGroupHasYetToGiveAway`).

**A group with a voter below level 4 cannot be closed,** and its plan still said that it would refuse commands on aliases. Any voter may lead, and 6876a3c has no state that makes it refuse aliases and serve the rest.
So in a fleet of several groups the command now refuses such a plan, until the group's voters have been restarted on the new build and level (`TestALossyRecoverIsRefusedUntilItsGroupCanBeClosedToAliases`).
It does the same if a voter of a latched group has not shown its level, which had left the group open in silence. That costs the operator a restart of five voters, and that group's rollback.

**What is still open.** `--allow-wrong-aliases` goes on without closing the group, for a fleet that uses no aliases or must keep its rollback. The command cannot tell such a fleet, since the only reservations may be among the lost writes. The `recover` of 6876a3c does not refuse either.
Then, or beside a stuck move, the tokens of a fleet that has no alias yet are not revoked, as above.

**Why such a group cannot be made to answer rightly.** Take two runs in which it is recovered from the same disks. In one, a lost write had reserved an alias for a live session of another group. In the other, nobody ever reserved it.
The group's state is the same in both, and nobody can know better until every other group has been listed, which takes time and is impossible while one is down. A look-up must find the session in the first run and nothing in the second.
So the only answer that is right in both is a refusal, for every alias of the group's hash slots. But a leader of 6876a3c answers `ALIAS.GET` from its reservations whenever it serves the alias's hash slot (read in that commit's `Store.perform`).
Nothing that a command can put in its log stops that, short of stopping the whole hash slot, for sessions and for the repair's own writes too. A new voter at level 3 shares that log, and may hand the lead to an old one at any time.
So such a group either serves, and may be wrong, or does not serve. The command's default is the second, and the flag is the operator's choice of the first.

**A loss that no roster showed could mislead a repair.** [An upgrade no longer hides one](an-upgrade-hides-a-loss-from-the-repair.md) that the group's roster shows. But a group that was recovered from empty disks has the roster of a new one, and a retired group's is gone, as is one that a later rollback has overwritten.
Usually no known loss then explains a pair, and the operator is asked. But if another recovery has put the live session in doubt, that one can look like the one that has come back. It takes a fleet whose operator never ran the repair that `recover` asked for, or a `recover` of 6876a3c, which has none.
The fleet then shows just what it would if that loss had never happened, and the other session really had come back. So the repair must ask wherever such a loss was possible, and now does. A form at level 4 notes in the roster that nothing is hidden, and any other form counts as a possible recovery from empty disks.
That casts doubt on the group's reservations, and on every hash slot that has moved, until a repair of all aliases in a fleet whose groups all use level 4. No retirement removes group 0, so this covers the fleets that 6876a3c has formed.
It costs availability: in such a fleet, a pair whose live session's hash slot has ever moved needs the operator's choice. Rosters have one more field, which 6876a3c drops.
The random model of repairs now has recoveries from empty disks. Without the rule a live session loses its alias at seed 1403. With it, 20,000 runs decided 4,317 pairs, and none wrongly.

**Retiring or overwriting the group still erased the sign,** in a fleet whose other groups were formed or wholly repaired at level 4. Two rules now keep it.
`resize` refuses to retire the last group that was formed or recovered below that level, and names `recover --all --aliases`. A fleet that 6876a3c has formed is not refused while its group 0 is in doubt, however long ago it was recovered.
Where group 0 is sound, that command now ends the others' doubt even if they have yet to use level 4. Otherwise it would not have let the shrink go on.
No command can refuse a loss of disks. So a `recover` that cannot close its group first leaves a note in the operator's folder, which casts the same doubt until a repair of all aliases has left no pair. That also covers the `recover` of a serving group, which no roster shows.
The cost is that such a group must be upgraded and repaired before it is retired, which closes its rollback, and that a shrink looks at the fleet twice more.
`TestAGroupThatWasRecoveredBelowLevel4IsRetiredOnlyAfterARepairOfAllAliases` shows it on real voters. `recovery.TestAShrinkIsRefusedOnlyIfItWouldRetireTheLastGroupInDoubt` and `recovery.TestTheFoldersNoteKeepsALossInDoubtThatNoRosterShows` fail without their rules.

**Both signs could still be lost.** The group gives hash slots away with no repair, and its disks are then lost, rolled back or retired while they are down. The repair runs from another folder, or the `recover` was 6876a3c's.
Take two runs that end with one alias on sessions A and B, where A's hash slot has moved and B's group is closed. In one, A had ended and came back in such a recovery. In the other, there was no such recovery, and it is B that came back.
6876a3c's `recover` records nothing outside the group that tells them apart, and the group's record is gone, so every disk and folder can be the same in both. They need opposite answers, so no repair can decide both rightly.
So the repair now declines to decide either. It takes an alias only if the keeper could not have come back even had every hash slot that has ever moved gone back. A hash slot that has never moved shares the fate of its group's record.
The first attempt simply counted every moved hash slot as one that may have gone back. That closed the bug, but made a move evidence against a session: where no known loss explained a pair, the one that had moved lost the alias, and the operator was no longer asked. So a move can only withhold a decision.
The cost is availability, for ever, in any fleet that has been resized. If a pair's keeper has moved, and it lacks a reservation that is sound and has never moved, the groups stay closed to aliases until the operator gives `--take`. No format changes.
`recovery.TestNoLiveSessionLosesAnAliasThoughAGroupLosesTheRecordOfItsRecovery` is a random model of this. Without the rule a live session loses its alias at seed 36, and with it 4,000 runs decide 118 pairs, none wrongly. The case was not staged on real voters.
A second reader checked that rule by reading: it only ever turns a decision into a question, so it cannot choose a new wrong loser.

**A second reader** tried the refusal on real voters. A fleet that 6876a3c had formed was upgraded, grown and shrunk, with and without `MUSTER_FEATURE_LEVEL=3`. It was never refused, and stayed below level 4 through a repair of all aliases.
A fleet that this build had formed, and that was grown under that setting, could not be shrunk until the setting was removed and the repair run. That repair closed the new group's rollback without a word. The refusal and the repair now both say so.
By reading, the note can be written on Kubernetes, since the operator's folder is a writable volume, in which `recover` already makes its lock file.

**Tests.** `test.TestAfterALossyRecoverEachAliasIsOnOneSessionThatALookupFinds`, `test.TestAGroupRefusesCommandsOnAliasesUntilARecoverHasRepairedThem`, `sim.TestALossyRecoverClosesAliasesUntilTheirRepair`,
`session.TestAClosedGroupAnswersNothingAboutAliasesAndMovesTakeThatAlong`, `session.TestAClosedGroupListsNoAliasAndDelaysPassingOneOn`, `test.TestASessionThatHasComeBackIsNotDescribedUntilItsAliasesAreRepaired`,
`test.TestATokenForAFleetsFirstAliasDoesNotOutliveItsLostReservation`, `test.TestOpenBugAGroupBelowLevel4ListsAnothersAliasUntilTheRepair`, `recovery.TestALossThatNoRosterShowsIsDoubtedInAFleetThatBeganBelowLevel4`, `recovery.TestALossThatNeitherADiskNorTheFolderShowsTakesNoAliasFromALiveSession`
