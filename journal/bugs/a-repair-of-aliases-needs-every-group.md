# A recovered group refuses commands on aliases for as long as any other group is down

**How it showed.** In [a run of the audit](../runs/promises.md#the-audit-that-ran-out-of-time), a group was recovered while faults took down the other two in turn. Six repairs stopped and said so, and the group refused commands on aliases for 56 s.

**Found by** the audit.

**Cause.** A `recover` that may lose writes [closes its group to aliases](lossy-recover-breaks-aliases.md) until a repair has listed the sessions of every group.

**Why the refusal is a limit.** Take two runs in which the group is recovered from the same disks while another group is down. In one, a lost write had reserved an alias for a session of that other group, and in the other it had not.
Every group that answers is the same in both. A look-up must find the session in the first, and a new reservation must be refused there and granted in the second. So for an alias that no serving session carries, only a refusal is right in both.
Nor is it enough that a serving session carries the alias. If that session has come back in the `recover`, the alias may have passed to the group that is down.

What could be answered is a look-up of an alias that a session of an intact group carries. That would need a group to be open for single aliases, and a repair in stages whose parts moves and further recoveries respect.
It was not tried. It would leave every new alias refused, and a mistake in it would give one alias to two sessions, where today there is only a refusal.

**Fix, for the step that an operator had to remember.** A repair that stops leaves a note in its folder. That folder's `muster up` looks for the note every two seconds, and resumes the repair once every group serves. A `recover` of the other group always did.
Polling the fleet without a note was rejected, since every `up` would then ask 2,000 voters for ever. Having `recover` wait was rejected too, since a script that recovers two groups in turn would never reach the second.

On Kubernetes the operator's pod does the same (`TestTheOperatorsPodResumesARepairOfAliases`). A new pod lacks the note, so it asks the fleet once whether a group is closed to aliases (`TestANewOperatorsPodResumesTheRepairOfTheOneBefore`). Asking for ever would repeat a repair that only `--take` can end. Neither has been run on a cluster.

**Left.** Where neither runs in the operator's folder, an operator still runs the command that `muster status` names. A leader cannot do it, because the repair's calls need the operator's key.

**Tests.** `test.TestARecoveredGroupRefusesAliasesWhileAnyOtherGroupIsDown` and `TestUpResumesARepairOfAliasesOnceEveryGroupServes`.
