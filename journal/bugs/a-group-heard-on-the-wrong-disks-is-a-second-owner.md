# A group that a `recover` heard on the wrong disks comes back as a second owner

**Found by** the simulator's random runs: `TestRandomMoves`, seed 93103187 at `34be90cd`.

**How it showed.** A hash slot moved from group 1 to group 0, which served it at epoch 2. Four voters of group 0 then restarted on older copies, and the fifth had been cut off throughout, so the group latched.
The operator's folder was lost before any route had spread the move, and so were all of group 1's disks. After its `recover`, group 1 served the hash slot at epoch 1, and the referee reported `two-owners`.

That run had only one owner. It was [the documented case](../../docs/internals/moves.md#special-cases) in which the fleet is as if the move had never been made, and [the referee now knows it](../changed-tests/a-move-that-has-left-no-trace.md).
But a script that goes one step further shows a real bug. It starts the target on its own disks again. That group restarts by itself, as it must, and both groups answer for the same sessions.
The script does the same at `b96d5b2`.

**Cause.** A plan hears a group that has no leader through the best log of its five slots, and believes it. Here every log was from before the move, and no folder or stored deed had it either, so the merge had nothing to go on.
A silent group had to be named with `--dead`. One that answered from the wrong disks had to be named only if the plan kept an old copy.

**Fix, in part.** A plan now surveys each group outside it that has no leader (`recovery/wrongdisks.go`). If three of its slots have no log, or a mark or a refusal shows that the best log is old, or the survey fails, that group counts as a silent one does.
The operator must give it its own disks, recover it in the same plan, or name it with `--dead`. Two empty disks are not enough, since one of the other three has each committed entry.
Nothing shows that a record of moves is complete, so any group could own any hash slot. Only a plan whose groups would own none is exempt.

**Why the rest is open.** Copies need not look old, and a group's marks can be lost with the very group that is being recovered. Such a group may even serve on its copies.
Nothing that the plan can ask then tells this fleet from one in which the move was never made, so no merge can find the owner.
Nor is a plan for several groups atomic. If it stops after the source, the target's own disks can still come back until it has been run again. These were considered, and not built:
- The plan could demand `--dead` for every other group that has no leader. After a power cut with manual roll calls, that is every group, each on its own disks. Operators would have to call live groups dead, or recover them all in one plan.
- The returning group could wait for its neighbours' word on who owns its hash slots. That would make every restart depend on other groups, though a voter on its own storage must rejoin unaided.

**Cost.** A plan reads the logs of each other group that has no leader twice. Groups that have lost their disks together need `recover --all`, or `--dead` for each other. No format or message has changed.
A tester found two needless refusals. A group that has never been formed counts as one on empty disks until `muster form` has run. And 5 of 68 plans called a group's disks wrong because it was killed during the survey, which the next plan cleared.
That tester found no fleet with no way forward, and no restart that a plan held up. Voters of `6876a3c` were not tried.

**Tests.** In `cmd/muster`, `TestRecoverBesideAGroupOnEmptyDisksWaitsForItsOwn`, `TestAGroupWithThreeEmptyDisksIsNamedAsDeadOrRecoveredInTheSamePlan` and `TestRecoverBesideAGroupThatIsBehindAMarkIsRefusedUntilThatIsNamedAsDead` fail without the fix.
`TestOpenBugARecoverBelievesOldCopiesThatNoMarkShows` shows the rest on real voters.
`sim.TestOpenBugAGroupThatWasHeardOnTheWrongDisksComesBackAsASecondOwner` still shows two owners after empty disks, since the simulator's operator lacks this rule. It now stands for one who wrongly names the group as dead.
`sim.TestAMoveThatHasLeftNoTraceEndsWithOneOwner` is the case of the seed.

**Since then** [the witnesses' records say who owns a hash slot](../ownership.md), which removes the cause. The test is `TestAGroupThatIsOnTheWrongDisksDuringARecoveryIsNoSecondOwner`.
