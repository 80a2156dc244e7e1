# After a move and the loss of the operator's key, the fleet cannot be backed up

**Found by** the outside review of `6876a3c`.

**How it showed.** The runbook's `pull` and `rotate operator` succeeded. Then `move --finish`, `backup` and `resize` all failed with "shows no signature", and asked for a key that had just been overwritten.

**Cause.** `rotate operator` learns the moves before it replaces the key, but it needed the lost key to ask for them.

**Fix.** Without the key it learns them from the deeds that voters have seen in routes, which need none. It also keeps the replaced public keys in `operator/replaced-operators.pem`,
for a move that no voter could show at the time. Only `move --finish --trust-keys` believes those.

**Not done.** Publishing the map at the end of each `move` would make two operators' moves at one time split the fleet's files.

**Cost.** One more file in `operator/`.

**Test.** `TestAFleetWhoseKeyAndRecordAreLostAfterAMoveCanBeBackedUp`.

**A second reader** read the fix and ran the original case again, which no longer shows the bug.

**Since then** [the witnesses' records say who owns a hash slot](../ownership.md), which removes the cause. The test is `TestAFleetWhoseKeyIsLostAfterAMoveCanBeBackedUp`.
