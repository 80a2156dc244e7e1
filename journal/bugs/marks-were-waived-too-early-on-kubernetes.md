# Marks were waived too early on Kubernetes

**Found by** an independent reader of the journal and the documents (a model).

**How it showed.** `upgrade --files-only waive` succeeded straight after `hold`. Voters of `939c3e24` would then answer without marks, and still restart a group by themselves, so restored disks could lose writes.

**Cause.** The command runs outside the cluster and cannot reach the voters, so it skipped its check.

**Fix.** While roll calls are held, the manifests annotate each voter's pod. `waive` asks `kubectl` for the pods, and refuses unless every one exists, is up to date, and has that annotation.

**Not chosen.** Asking the voters through the operator's pod. An old voter names only the settings that have changed in its own folder. One whose ConfigMap was never updated looks just like one that has restarted.

**What stays open.** For that reason, on hosts with no bundle, the command cannot tell that the operator has not copied `fleet.toml` at all. Nothing in the old release's status depends on `roll_call`.
A voter's time of start would not do, since it may have restarted on the old file. `TestOpenBugMarksAreWaivedThoughHostsWithNoBundleNeverGotTheHold` shows it.

**Cost.** That step now needs `kubectl`, as those before and after it do.

**Test.** `TestRollCallsAreHeldOnlyOnceEveryPodHasBeenReplaced`. On a real cluster, `TestAFleetOfTheLastReleaseGetsItsWitnesses` now tries the step too early.

**Obsolete.** No voter [runs beside one of that release](../one-release-back.md) any more.
