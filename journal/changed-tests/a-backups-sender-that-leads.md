# A backup's sender that leads

`TestABackupOutlastsFaultsAndDisturbsNoClient` restarts the voter that sends a backup, and its group's leader. In one run of CI an election had made those one process. The test started it twice, and failed because the second found its port taken.

In that case it now restarts the sender and the preferred voter, so two are still killed. No check has changed.

A model that did not write the change read it, and ran nothing. It found the test as strict as before: two different voters are killed, and one is the leader.
**The account holds only if the election came after the backup had chosen its sender.** The test takes the least preferred voter for the sender, but `backupRun.sources` puts followers first. If that voter led already, the next least preferred sends, and the test does not kill it.
Such a run passes without losing group 0's sender. Killing `Preference(0)[fleet.Slots-2]` in place of the preferred voter would cover both orders.

The test now does that.
