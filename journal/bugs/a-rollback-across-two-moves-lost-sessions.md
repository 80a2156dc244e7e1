# A rollback across two moves lost sessions

**Found by** the author of [an earlier fix](recoveries-one-by-one-lost-a-moves-sessions.md) (a model), in the simulator.

**How it showed.** A hash slot moved twice, or there and back, and every disk went back to before that. `recover` deleted the only copy, and started the hash slot empty.

**Cause.** A founding kept a hash slot's contents only at the very epoch of the log, so only its last move could be made again.

**Fix.** A grant names hash slots whose contents are carried to a later epoch. Their group serves them if it owns them again, and otherwise freezes them for the owner, at the owner's epoch. The rest is the redo that was there.
The earlier attempt was dropped because two groups might send one epoch. So a plan sends an older copy only if it has read the log of every stopped group that can have a later one, and no group sends what a record shows as frozen already.
Two commands that planned from different disks can still make two senders. The target then installs either parcel, and confirms both.

**What failed.** A stopped group whose records vouch for its log is never read, and at first counted as unheard. An independent tester of the fixes (a model) lost the only copy that way: `TestAStoppedGroupWithSoundDisksCostsNoOlderCopy`.

**Cost.** A plan for one group reads more logs. The grant has a new field, which only voters of level 6 are sent. `spec/ownership.pml` models only the redo of a last move.

**What that left.**

| case | what was tried, on paper |
|---|---|
| A group has lost a record too, which an independent tester of the core (a model) found | Putting the redo into the pledges. They are stored one by one, so a killed command could leave only the target's, and nobody would own the hash slot. Fencing and keeping before a second pledge may work, but changes what `spec/pledge.pml` has checked, and was not built |
| A shrink has retired the group with the copy, as a script (in `journal/scripts` of `edbca18c`) shows with the argument 1 | Founding it again on those disks. Its closed records exist to refuse just that, and its voters no longer run |
| The owner is being retired | Dropping that exception. A shrink that has read the source already could close the target while it waits |
| The hash slot was frozen in a second move | Sending the older copy beside that move's empty parcel. The target cannot tell which to install |

**Test.** `TestARollbackAcrossTwoMovesOfAHashSlotKeepsItsSessions`, `TestARollbackAcrossAMoveThereAndBackKeepsItsSessions`, `TestOnlyTheLatestCopyOfAHashSlotIsSentAgain`, and on real processes `TestRecoveriesOneByOneKeepTheOnlyCopyOfHashSlotsThatMovedTwice`.

## Salvage

Those four cases, and an interrupted exchange, lost 99 of 300 keys, 20 of 40 and 20 of 40 in three scripts. Every attempt had replayed the *ownership*, so each case needed another protocol. Only the *contents* are wanted.

| option | outcome |
|---|---|
| Make a backup from the stopped logs, and `restore` it | A sketch of 60 lines lost nothing in all three scripts. But a restore covers the whole fleet. Healthy groups must be stopped before they are read, and stay stopped, which nothing could enforce. Every fence changes |
| Restore only the latched groups | On paper. The floor of alias tokens must be one for the fleet, and a closed group throws away a healthy source's parcel |
| Found the group empty and closed, and then load through its log | On paper. It needs a new op and a state that outlasts the command. A hash slot that the records show as frozen is packed by the founding, so it would leave empty |
| **Send the copy to the founder first, and have the founding load it** | Chosen. It is atomic with the founding, comes before any packing, leaves nothing new in a log, and touches no group that serves |

The command reads the copy from the process whose log wins that group's survey, so `recover --all` needs no file in most cases. The price is an order among the foundings: a group that has a copy for another goes last, unless it freezes that.
A file is needed for a retired group, for groups that are recovered one by one in the wrong order, and for an exchange in which no move can be made again. `muster salvage` writes it in a backup's format.

A plan that may give up a copy needs `--give-up-copies`. Whether a group may have one follows from its record, which knows every hash slot that has left it.
A group that was recovered a moment ago serves, and has set its copy aside. Its aliases stay closed until every group serves, which is how the owner's plan knows to ask.

**Cost.** Salvaged sessions get new versions and fences, since no backup shows the old ones. That now holds for one side of an exchange too. The founder holds them twice until it has founded.
A group with empty disks that got hash slots in a shrink now needs the flag, since nothing shows that no snapshot of the retired group exists.

**Limit.** A copy cannot be added to a hash slot that has since served empty: a key that is absent there may have been deleted by a client.

**Test.** In the simulator `TestARollbackDuringASecondMoveKeepsTheOnlySessions`, `TestAGroupThatIsBeingRetiredGetsItsSessionsBack`, `TestNoPlanGivesUpACopyWithoutSayingSo` and the others of their file. The scripts became `TestARollbackWithARebuiltWitnessKeepsAMovesSessions`,
`TestARollbackAcrossAShrinkKeepsTheRetiredGroupsSessionsAndAHealthyGroupsLaterWrites` and `TestAnInterruptedRecoveryOfAnExchangeKeepsHashSlotsThatMovedTwice`. `spec/salvage.pml` has the order of the foundings.

### What a new tester (a model) found

| loss | cause | fix |
|---|---|---|
| A source was recovered alone, on empty or older disks. Its parcel then beat a file that had more | A serving source's parcel always ranked first | After a recovery in the same outage it ranks as the log that this went on from, which its roster shows |
| The plan said "Moved again" of a parcel from empty disks, and asked for no other disks | An empty log claims its first hash slots | It sends nothing again |
| A group with empty disks ignored its own saved log | For the same reason it lacked nothing | It takes copies of all that it claims. One with an older log still does not, since a file may be of another history, and the plan says "Not used" |
| "Not salvaged" named a recovered group's disks, but `--data` read only their new log, and that file ended the refusal | Nothing read an `.aside` folder | `--data` names and reads those, and only a file from before the recovery counts |
| With voters of `edbca18c` the advice went in a circle, and only `--give-up-copies` left it | The plan dropped their copies in silence | It says "Upgrade first" |
| A damaged disk gave a shorter log, and a lifted fence came back, both unannounced | Nothing printed them | Both commands now say so. The fence still comes back, since the owner's log may be the older |

The tests are `TestASavedLogGoesBeforeTheParcelOfASourceThatWasRecoveredOnLess` and the three after it, and a case of `TestARollbackWithARebuiltWitnessKeepsAMovesSessions`.
