# Loose pods, retention, and the load generator

A second reader, who wrote none of them, checked these changes.

| test | change | verdict |
|---|---|---|
| `health.TestAGroupInOneZoneIsRefusedWhereOthersHaveSeveral` | replaced by `upgrade.TestCommandsRefuseThePodsThatStatusFails` | Stricter. It has both old cases, with every group seen and with one, and requires `status` to agree |
| `health.TestUnpinnedPodsPassPlacementOnlyWithProof` | its fleet has no witnesses, since the command would now call them | As strict. The test above covers witnesses |
| `test.TestABackupOutlastsFaultsAndDisturbsNoClient` | if the least preferred voter leads, it kills the next least preferred | Stricter, since that one sends the backup. No assertion changed |
| `sim.TestAShrinkEndsThoughItsGroupLatchesBetweenTheTwoCloses` | was an open bug's test | Stricter: the shrink must end with no `recover`. The latch is not mended, but it is of a group that has no hash slots |
| `flow.TestAMissingVotersEntriesStayWhileTheyAreSmallerThanASnapshot` | with no voter missing, 2 s of entries stay, where 3 s did | As strict. It is still an equality. It now tells the rule that all voters have those entries, and gains a case |
| `server.TestOnlyTheProcessorTimeThatAVoterMayHaveCountsAsSpare` | follows a renamed function | Stricter: the same values, and two more measures |

## The load generator

| change | verdict |
|---|---|
| A value is intact if its hash is that of the value made for the write that it names | As strict. That write must be to the same key, and every other rule still judges its version |
| An alias's name is parsed, and no longer made again | As strict. The parser takes only the one spelling of a number, and the key's hash must match |
| A lane that has fallen behind gives up a call at nine tenths of its deadline | Each still counts as a failure. It sends fewer hopeless calls, which helps any store in an overload. So compare overloads only with one build of the generator |
| A call's context ends at most a hundredth late, where it was a tenth | As strict. A late answer counts as a failure either way |
