# Giving an older fleet its witnesses
<!-- topic: the protocol -->

## The problem
Releases up to `939c3e24` noticed a rollback by marks. This one has no code for them, and a founder needs records at witnesses. So an older fleet must be given records while it serves, or when it is opened.
In between there is a window in which nothing notices a rollback. [witness.pml](../spec/witness.pml) models the enrolment itself, with `START=0`. [The manual](../docs/operate/upgrade.md) has the steps.

## Choices
| question | choice | why not otherwise |
|---|---|---|
| Who creates the records? | The leader, on a signed order, with the code that joins a second record | If the command made them, it would have to name a committed base, the holdings and the ceilings, and tidy up after a change of leader |
| When does the level rise? | In an entry of its own, first | The usual check then keeps an old build from being admitted before the entry that names the records |
| What keeps a group without records from restarting? | A doubt in the coordinator, and a promiser that needs `Witnessed` in an unsigned Prepare | The doubt alone does not bind an old coordinator. "My log has records" would shut out an enrolled group's laggards and empty disks |
| Does a stopped fleet restart before it has witnesses? | No, unless an old voter remains. Each founding then makes its records | Restarting first leaves writes that neither marks nor records cover, if the command is killed. `muster up` could then not resume by itself |
| Is a migration a `recover`? | No. It is signed, but founds as an automatic roll call does | A recovery writes off earlier eras, so it would void the marks, and make clients doubt their writes |
| What if a group has lost writes? | `migrate` changes nothing. `--without` enrols the others, and `recover` does the rest | A second lossy procedure would have to repeat the plans, the aliases and the ownership of the first |
| Where is the upgrade's progress kept? | Only in `fleet.toml`, with the old `roll_call` in a comment | A file in the operator's folder would not reach a second operator. The last release refuses unknown settings |
| When is `roll_call` put back? | With the addition of the witnesses | No old voter is left by then, and one change less can be cut short. The witnesses also never see `"manual"` |
| What becomes of the mark files? | A voter copies them into each new subdirectory, for good | They would go with the first restart. A second `migrate` would then open the group that the first had refused |

### The first order of steps
This section and the next describe what [has since been replaced](bugs/hosts-restored-as-an-upgrade-begins.md). The window is closed.

**The safe order cannot be kept if the binary is installed first.** That order is: `"manual"`, a restart of every *old* voter, `"allow"`, and then the upgrade. But `939c3e24`'s manual says to install first, and a host restarts from whatever is installed.
So `"allow"` comes as late as it can, just before some group would have fewer than two old voters. With five hosts, three are new by then.
The old voters that have yet to restart still allow an automatic roll call, and seals stand in for the setting. That roll call needs all five slots. A new voter does not answer it, and a host that is restored to its old binary has a superseded disk.
That shows only in a log which has the handoff. So before each host, and before `"allow"`, the command waits until those old voters have stored all that is committed.

### The window that is left
It runs from the first host's restart to the end of the next wait, since a new leader answers without marks. Voters that are restarted by hand get no such wait, so there it lasts while one of them lags.
The first guess was that it takes two laggards and three restored hosts. By default that is not enough. A voter is seated only once three of the *other four* have stored that entry, and `939c3e24` judges seals by the end of the best log, committed or not.
So any two of those four show that the first host's snapshot is superseded (`TestAnUpgradedVoterIsNotSeatedWhileTwoOthersLag`, `TestAnyHostThatNeitherLagsNorIsRestoredShowsThatAnUpgradeHadBegun`). A loss needs all of these:

- One voter lags from before the handoff, and runs on. If it restarted it would read `"manual"`, and promise nothing.
- The new voter leads before any surviving holder has a mark beyond the best log that is left. An old leader marks each write, so the group is nearly idle until then, or those holders are cut off.
- The other four hosts go back to before `"manual"`, and the first of them to the old binary.

The new leader's writes are then on no disk. `939c3e24` alone would not have had them either, but it would have latched if a holder of their marks survived, and the later disks could have been put back. So this is a real loss, and a known issue.
With `superseded_storage = "rebuild"` one superseded disk counts as the one empty slot that a roll call allows. Three restored hosts then do, even after the wait, until the laggards have a second host's handoff.
The simulator shows both, with a migration in place of the old roll call, and without marks. What marks would do is read from the old code. Neither has been run on the old binary.

Running the command once before installing closes both, since the voter that is left then promises nothing. So would a new voter that leads only once all five have stored its seat, for the first case, but one dead host could then leave a group with no leader.
Refusing an installed binary would close it too, but would refuse everyone who follows `939c3e24`'s manual.

## What went wrong
**An enrolment that never committed outranked later writes.** Logs with records rank by era, and those without have rank zero. So a deposed leader's log, with the enrolling entry at its end, beat a later term's.
This was found by reading. Ranking every log by era would not do, since an old voter reports none. The roster now notes the era in which it was enrolled, and that era keeps rank zero.

The first hundred seeds of `TestRandomEnrolment` passed. A longer search found two more faults, each of which now has a scenario and a mutant.

- **A founder could not read the records' tails** (seed 279). It took the key from what it had applied, and its log did not yet show the enrolling entry as committed. The group latched, and `recover` would have given up saved writes. The founder now applies its whole log first.
- **A migration refused IDs that were in time** (seed 404). It rose above the ceilings of records that an enrolment had left, as a lossy founding does.

## Measurements
The documented steps ran once on the Kubernetes lab, with two groups, on three cores of a crowded machine. They took 135 s under a load of 27,134 operations, whose history held.
The two groups' longest gaps were 346 and 308 ms. No upgrade or migration of a large fleet, or of large stores, has been timed.

## What remains
- If the witnesses lose their records, and a group's disks are then put back from before its enrolment, only the old marks can tell. `migrate` [asks first](bugs/migrate-opened-disks-from-before-an-enrolment.md).
- `migrate` cannot ask an old voter on another host for its marks, and so needs `--unchecked` in mid-upgrade. For a group of five old voters it reads their doubts from words.
- `host remove` is allowed in mid-upgrade, since a dead host would otherwise hold the upgrade up for ever. Its new keys void the marks.
- With no bundle, nothing checks that [the files have been copied](bugs/marks-were-waived-too-early-on-kubernetes.md) after a `--files-only` step.
- `migrate` loads each group's best log twice for its hash slots, before the founding loads it again.
