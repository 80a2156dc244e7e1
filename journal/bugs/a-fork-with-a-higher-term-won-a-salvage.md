# A fork with a higher term won a salvage

**Found by** a tester of [the salvage](a-rollback-across-two-moves-lost-sessions.md) (a model), by reading.

**How it showed.** Two scenarios in the simulator each lost a saved write that a given file had, under a plan that asked nothing. In one a file from a trial beat that file.
In the other the source had been recovered on older disks and had latched again, and its log beat it.

**Cause.** Copies of one epoch ranked by term and index. Any founding raises the term, whatever its log lacks. The same comparison chose among the disks of one `salvage --data`, and decided "Not used".
And any file at the right epoch let a group delete its own copy, though the file had less.

**Fix.** Each copy has a descent: the eras of its log, and the lineage with which each hash slot arrived. Stores kept both already, to tell a client whether its write has survived.
A copy contains another if either passes through the other's last entry, in an era with the same random ID. One that contains all others wins. Otherwise the plan says "Forked", and prints a command with `--copy` for each.

| option | outcome |
|---|---|
| Compare only within an epoch | A hash slot that moved on from the lesser fork would still beat the better file. So a later epoch needs the proof too, unless both logs are in service |
| Rank a recovered source's parcel as the log that it went on from | That was there, and is deleted. It assumed that the hash slot had been frozen since the founding, which nothing showed |
| Let the records decide | On paper. They name only the latest era, and both forks may be older, or the latest may be the lesser |
| Match a founding without an ID to any, as clients' positions do | Two trials of such a disk can look alike, so the operator is asked |
| Leave the group out of the plan | On paper. The rest of the plan could set one of the copies aside before the choice |

**Cost.** One more command where copies have forked, and where that cannot be told: a log that was restored, an era without an ID, or a frozen copy that went on after its parcel left.
`salvage --data` loads every disk that it is given, one at a time, and not just the latest.

**What it cannot know.** A trial that began from the best copy contains it, and wins, with whatever the trial wrote or deleted. So does a trial's file that has no rival. The plan names the file that it takes.

**Second reader** (a model). That remainder is an open bug, and no limit. A trial and a true recovery can leave the same file, but the two runs look alike only if the records are lost, or have moved on to a later era.
While they are whole and name the best copy's era, a later one was never the fleet's, and the plan could ask. It does not say that it passed over a copy. It also ignores a `--copy` that names the contained one, or no copy at all.
Letting `--copy` beat a copy that contains it is no fix: a name that was given for one fork would then lose writes in other hash slots. A test showed it, with a descent that was made by hand.

**The mend.** Whole records, or a retired group's closed ones, disown a copy if its last era is no older than their bases, and is not their base, owner or a grant.
Such a copy displaces no other, and is a fork even alone. `--copy NAME` beats any copy, and a source's parcel too. A name of no copy is an error.
The reader's objection stands for a printed command, so that says `NAME:forks`, with the earlier meaning, if the copy is outdone in some other hash slot.
The cost is one needless question where the witnesses have gone back to before a true era.
`TestATrialThatNoRecordKnowsNeverWinsUnasked` and `TestANamedCopyWinsOverOneThatContainsIt` have three mutants. No model has the records' part.

**What remains.** Take a run in which the fleet is recovered on the best copy and saves writes, and one in which a trial does the same. They leave the same files.
If a record is lost, it may be the only one that gave that era receipts. If a later era has noted, its base has replaced the earlier. So the records are alike too, and no plan can tell the runs apart.
A plan could still ask about every such copy, but the question would then come with every true recovery, and carry no evidence. That was first listed as a limit.
A plan without files does not apply the rule, and `--side` chooses among the voters' logs as before. `salvage --data` reads no records, so a trial's disk still displaces the others in its file, which `recover` then disowns.

**A second reader of that proof** (a model, by reading). **It does not hold as a limit.** The two runs do look alike: a recovery may do without the record that survives, and a later era's note replaces the base and clears the grants.
But that shows only that no plan can tell, and the limit said that the trial must win *unasked*. In the true run the copy can win just as well by `--copy`, and no promise forbids the question, since an operator is confirming a plan already. Promise 5 prefers it to a guess.
So asking is a fix, whose cost is one more command. The operator may know what the records do not. The limit also had no test, and the displacing in `salvage --data` is outside the proof. Both cases were then a known issue, until [the rule was turned round](#unproved-is-never-chosen-unasked).

The manual left out that between two latched logs a later epoch wins without proof. That was wrong if voters ran on a trial's disks, and [it now needs proof](a-plan-gave-up-copies-that-it-did-not-name.md).
A fork of three with three `--copy` flags held (`TestTheFirstNamedOfThreeForksWins`), and so did one across a restore (`TestALogThatWasRestoredAndOneFromBeforeThatHaveForked`).
By reading, a serving source's parcel has no arrivals in its descent, so an earlier owner's file makes a needless fork with it. That asks, and loses nothing.

**Test.** The four scenarios of `internal/lab/sim/forks_test.go`, each with a mutant. `TestTheCommandsThatAForkOffersKeepTheChosenCopy` runs the printed commands on real processes, and checks both forms of "Not used".
`spec/forks.pml` has the rule within one epoch.

## Unproved is never chosen unasked

**Reproduced.** `TestATrialThatNoRecordKnowsNeverWinsUnasked` failed on every seed with a record missing, and with a later era. Reading found two more of the kind, which `TestATrialsFileStandsForNoDisk` has:
a trial's file let a group delete its own copy, and it stood for disks that had not been read, so that a hash slot started empty unasked.

**Fix.** The plan asked whether the records disown an era, which had three exceptions. It now asks whether anything proves it. An era is proved if a record names it, or if it led to a log that serves or ends in a proved era.
An unproved copy is a fork even alone, displaces only copies of its own era, and stands for no disk until it is named. `salvage --data` has no records, so there every disk is unproved, and disks of two eras need a folder each.

| option | outcome |
|---|---|
| Only the records prove | On paper. Every restart of a whole group begins an era, so most true files would need a name |
| An unproved copy displaces none | On paper. Three disks of one era would be three choices, though all or none are a trial's |
| One file with a part for each era | On paper. A copy is named by its file and group, so that changes the format to save a command |
| Never ask in a plan without files | That was the first version. A second reader (a model) saw that such a plan also takes from latched groups outside it, whose logs nobody confirms: `TestATrialsLogInAGroupOutsideThePlanNeverWinsUnasked`. Only the logs on which it recovers its own groups are now exempt |

**Cost.** One more command for a true file whose group has lost all its records, or has since begun an era that no log at hand links to the file's. A retired group's snapshot from before its last restart is one. Three tests [now have that step](../changed-tests/an-unproved-copy-is-named.md).
`TestADiskOfALaterEraDisplacesNoOther` runs the printed commands on real processes. `spec/forks.pml` has the rule, and fails with the earlier one. There are four more mutants.
