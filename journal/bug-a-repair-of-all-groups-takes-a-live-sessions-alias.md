# A repair that suspects both sessions takes the alias from the live one

**How it showed.** A second reader rolled group 0 back, which brought back a deleted session and its reservation. The alias had passed to a session of group 1. The `recover` was killed before its repair, and `recover --all --aliases` then took the alias from the live session.
A `recover --all` advises that very command if its repair fails.

**Cause.** The session without the reservation lost whenever it was suspect, and `--all` makes every hash slot suspect. By reading, [the last fix](bug-a-repair-takes-a-live-sessions-alias.md) had a twin of this: it also suspected the sessions of a group that only a parcel had closed.

**Fix.** The repair ranks both sessions, and the one that is likelier to have come back loses. A group's own recovery counts most, then a closing by a parcel, and only then the command's own suspicion. So two repairs also choose alike in nearly all cases.

**Two more windows** were found by reading, and are shown only by unit tests:

- The `recover` of a serving group closes it, has it drop its stale hash slots, and closes it again. Another repair could reopen it before the loss, and a kill then left it open with no repair owed. No repair now begins while a closed group is out of line, from whichever folder.
- A repair covers only its plan's hash slots in a group that its own `recover` closed. It did so too if that group had been recovered again meanwhile, and then reopened it. It now tells its own recoveries from later ones.

**Cost.** A contested alias takes two looks at a group. If a `recover` of a serving group is killed after it has closed the group, `recover --aliases` is refused until that `recover` has been repeated, and says so.

**What is still open.** Only a folder's lock keeps two repairs apart. If they run from two folders, and the groups of both sessions are closed only by parcels, or cannot be closed, the repairs can choose different losers. Both sessions lose the alias if the two act at the same moment.
The test shows the different choices, and the race was not run. A rule that ignores the plan would agree everywhere, but would take the alias from the live session in cases where the plan knows better. A lock in the fleet itself was not built.

Two folders can also revive a token. To undo a thief's revocation, `ForgetMadeUpTokens` closes the issuer, reads its counter, and lowers the floor to that. Another folder's repair that begins after the closing can reopen the issuer before the floor is lowered.
A token that is issued and revoked in between is then above the new floor, and a late write can add its alias, which may have passed to another session. The whole of the other repair must fit in that gap.
`session.TestOpenBugAFloorThatIsLoweredAfterAnotherRepairReopenedItsIssuerRevivesAToken` applies those writes to one store in that order, and the revoked token is accepted. That the commands can interleave so is known only by reading, and no fix was built.

**Another reader** found with a unit test that one repair alone can still choose the live session, if the one that has come back has the reservation. A group below feature level 4 keeps no sign of its recovery, so with `--all` the two sessions rank alike.
And if the old session's hash slot has left the recovered group, and the live one's has entered it, the live one ranks as the likelier to have come back. A closing is kept for a whole group, and does not say which hash slots went back.
`aliases.TestOpenBugARepairCanTakeAnAliasFromALiveSessionIfItsGroupsMislead` shows both choices. Neither was run on real voters, and no fix was built.

**No other ranking can fix this.** In each case the repair sees the same signs as in a run that needs the opposite answer.
Below level 4 it sees two suspect sessions and no closing, whichever of them came back. After moves both ways it sees one recovered group and one that a parcel has closed,
as it does under `--all` when a parcel has merely closed the live session's group. The repair must either learn more or decline to choose. Neither has been built:

- **Decline to choose** whenever both sessions may have come back. Returning an error from `choose` is not enough. It would stop the repair of every other alias and leave the groups closed, and each repeat would stop at the same place.
  That would also hit any `recover --all` with a contested alias. The repair would have to finish the rest, list the contested pairs, and take the operator's choice for each. Taking the alias from both is no answer, since the live session still loses it.
- **Keep with a closing the hash slots that went back,** and carry those in parcels. `Awaits` could then answer for a hash slot and not for a group. That changes the log and the snapshot, and does nothing below level 4.
- **Note in the folder which hash slots a `recover` may roll back,** before it does so, until a repair has ended. That would cover both cases at any level, but only for a repair from the same folder.

**Tests.** `TestARepairOfAllGroupsAfterAKilledRecoverTakesNoAliasFromALiveSession`, `aliases.TestTheSessionThatIsLikelierToHaveComeBackLosesAnAlias`, `admin.TestNoRepairBeginsBetweenAGroupsClosingAndItsLoss`,
`admin.TestARepairCoversAllOfAGroupThatHasBeenRecoveredAgainSinceItsPlan` and `aliases.TestOpenBugRepairsFromTwoFoldersCanChooseDifferentLosers`.
