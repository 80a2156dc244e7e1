# The feature level was guessed

**Found by** two independent testers (models), on real processes, between releases 6 and 7. The same code would have done the same between 7 and 8.

**How it showed.**

- A fleet that was restored from a backup, into a new folder or after every disk was lost, fell to the last release's level. It refused the writes that its programs had been making, and `status` offered a rollback.
- A restore emptied a fleet with one old voter in each group, and then could not load the backup. The fleet could be neither opened nor upgraded.
- `apply` took settings that the last release refuses, while `status` said "rollback open".
- A grow onto a host with the last release founded its group at that level, and moved hash slots to it. Their owners' writes were refused, or the parcel was, for ever.

**Cause.** `FoundingLevel` inferred the level from whichever other groups were running, and took the floor if none was. A backup, a setting and a parcel did not say what they needed.

**Fix.** Each thing that has a level stores it.

| what | where | who checks |
|---|---|---|
| the fleet | `feature_level` in `fleet.toml`, which only `init` and `upgrade --finish` write | a founding takes the highest of that and of every log's |
| a backup or a salvage | each part of its manifest | `restore` refuses before it empties anything, and `recover` says "Upgrade first" |
| a setting | `levelOfSetting` | every reader of the file. A test pins the names that the last release knows |
| a parcel | each batch, which raises the target | the command, before it founds a group and before each order |

The last release refuses a file with `feature_level`, and a manifest of format 4. It meets those only once no way back is left, and then the refusal keeps an old host or command from doing harm.

**Options.** The witnesses' logs alone could have stored the fleet's level, with no new setting. But they are lost in the very disaster that needs it, and are recovered before any backup is read.

**Cost.** A backup of a fleet at level 8 cannot be restored by release 7, and a proxy or a gateway of that release cannot read its folder. It still works with `--addr`. On Kubernetes the manifests carry `fleet.toml`, so `upgrade --finish` only prints the line. Without it, a fleet that loses every disk and is given no backup starts at level 7, as `status` says.

**Tests.** `TestABackupAndAParcelBringTheirFeatureLevel`, `TestAGroupThatHasLostEveryLogIsFoundedAtTheLevelThatIsStored`, `TestOnlyAFinishedUpgradeWritesTheFleetsLevel` and `TestEachSettingThatTheLastReleaseRefusesStatesItsLevel`.
