# `rotate operator` from an old folder that reached no host took the fleet's files back

**Found by** the outside review of `6876a3c`.

**How it showed.** The command succeeded and advised `apply`. Every host took that bundle: a removed user and a revoked host were back, and `fleet.toml` had lost a group.

**Cause.** A bundle that takes a key away outranks all others. Its checks looked only at the bundles that it had found, and it had found none.

**Fix.** `rotate operator`, `rotate authority begin` and an `apply` that removes an operator's key sign only after a majority of the hosts has answered, and every newer bundle was fetched. A flag overrules that. Any later command checks again before it is the first to offer such a bundle: a majority must answer, and none may have a change that the bundle lacks. A folder with a bundle that fails this check can change nothing else.

**Cost.** With most hosts down, these commands need `--offline` or `--force`.

**Not done.** Hosts could refuse a bundle with fewer groups. But a thief of the operator's key could then add a group, and so make every host refuse the bundle that replaces that key. The command that signs does not check again as it sends, since a thief who kept signing could hold it up for ever.

**Test.** `TestAChangeOfKeysFromAnOldFolderDoesNotTakeTheFleetBack`.

**A second reader** ran the first reproduction again, and it no longer showed.
