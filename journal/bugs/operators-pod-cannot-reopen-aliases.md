# A recover in the operator's pod closed a group to aliases, and could not open it

**Found by** a second reader, who was trying to break someone else's fix.

**How it showed.** A reader of [the repair of aliases](lossy-recover-breaks-aliases.md) saw that it logs in as the default user. On Kubernetes the pod `operator-0` has the operator's key and, on purpose, no client's password.
In such a folder a lossy `recover` closed the group, and left it closed. The `recover --aliases` that `status` advised could not log in either.

A second case showed that a `recover` which lost nothing did not make a repair that an earlier one had left undone in the same group, though the runbook said that it would.

**Cause.** Every other step of `recover` is a signed order, but the repair is a client. In the second case the command asked only before the recovery whether a group was closed, and a latched group cannot say.

**Fix.** A folder with no password logs in as `muster.repair`, by signing its TLS connection with the operator's key. No voter can use that proof again, which is why `muster.operator`, whose password every voter sees, was not given these rights.
Voters check it against `operators.pem`, and follow that file. The command also asks the recovered groups again once they serve.

**Cost.** The operator's key can now read and write sessions directly, as it already could by a backup and a restore. Without TLS, or while some voter is of an older build, such a folder still needs `MUSTER_PASSWORD`, and the error says so.

**Tests.** `test.TestAFolderWithNoPasswordRepairsTheAliasesThatItsRecoverHasClosed`, `test.TestARecoverThatLosesNothingRepairsTheAliasesThatAnEarlierOneLeftClosed`, `fleet.TestOnlyAProofOfAListedOperatorsKeyRepairsAliases`

**A second reader** found no way in without a listed key, by reading and by running the last of those tests. A proof is bound to its connection, an open voter makes no exception for this user, and a connection is closed once the voter finds its key replaced.
