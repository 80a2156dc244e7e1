# A backup's sender that leads

`TestABackupOutlastsFaultsAndDisturbsNoClient` restarts the voter that sends a backup, and its group's leader. In one run of CI an election had made those one process. The test started it twice, and failed because the second found its port taken.

In that case it now restarts the sender and the preferred voter, so two are still killed. No check has changed. Nobody else has read this change.
