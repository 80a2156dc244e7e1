# Commands that are killed as they end

At `791258ae`, two fleets of seed 9501 broke "an operator's command can be resumed". In each the audit had killed a command in its last step, and every repeat exited with 1.

| fleet | what the repeats said | what the audit does now |
|---|---|---|
| hosted | `upgrade`: every host runs the installed binary, and every group has its witnesses. The groups had finished enrolling | It takes that sentence for success. Its later faults and checks still need the witnesses |
| resizing | `resize --groups 3 --hosts ...`: the fleet has three groups already, so leave `--hosts` out. By reading, it says so only once no move is left | It follows that advice, and the command must then succeed within the same limit |

Neither applies to a first attempt. Both refusals are deliberate: one is for an operator who has forgotten to install the new binary, and one for an operator who hopes to move voters.

**This is more lenient than the documents,** which say only to run an interrupted command again. A script that repeats one until it succeeds would never end.
The other choice is to let both succeed when the fleet is already as they ask. That changes their exit codes, and has not been tried.

**Second reader: weakened.** It excused those sentences in any repeat, without requiring that an earlier attempt had been killed. A command that refused wrongly from the start would have passed at its second try.

**Made strict again.** [Both repeats now succeed](../bugs/a-finished-command-refuses-its-repeat.md), and both excuses are gone.
An `upgrade` that wrongly finds nothing to do now exits with 0, so the secured fleet also requires that no voter runs the replaced binary afterwards.

**A further reader: stricter than at first.** Only exit code 0 ends the repeats. The new demand would pass if it recognised no voter at all. The audit now ends without a verdict if it recognises none before the upgrade.
