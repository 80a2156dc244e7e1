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
| `flow.TestACatchUpIsNotBlamedFor...`, both | their bound has another name | As strict. It is the same 64 MiB a second as at `44bc7cb0`, though the most that is allowed has doubled |
| `lint.TestTheClientImportsOnlySmallPackages` | allows `config/tlswear` | As strict in its purpose. That is one constant, and the test checks its imports too |
| three tests of the sweeper's replies | follow its own link, which has replaced go-redis | As strict. The bad replies are the same, and honest ones are now compared byte for byte |
| [nine tests whose mutants had survived](scenarios-whose-mutants-survived-the-redesigns.md) | gain assertions, faults or seeds | Stricter. None has lost an assertion |
| `client.TestACallThatIsHeldBackIsNotApplied...` | its message | As strict. The limit that it follows has changed, and the manual says so |
| `sites.TestZonesThatHaveGivenEachOtherUp...` | confirms whichever plans come | Looser about words: it no longer requires "0 of 1 group serving", or the plans' order and wording. It still requires the fork to be named, the witnesses to latch, a lossy plan, `ErrLost` and the kept write. The order depends on which processes latch first |
| the simulator's `Limits.Transfer` | is 1 MiB, where a voter has up to 4 | Stricter, since its snapshots then outgrow the window, as they did at `44bc7cb0` |
| the simulator's longer scenarios | need the tag `full` | As strict in CI, which has that tag. No test is gone, but a plain `go test` runs fewer |

## The load generator

| change | verdict |
|---|---|
| A value is intact if its hash is that of the value made for the write that it names | As strict. That write must be to the same key, and every other rule still judges its version |
| An alias's name is parsed, and no longer made again | As strict. The parser takes only the one spelling of a number, and the key's hash must match |
| A lane that has fallen behind gives up a call at nine tenths of its deadline | Each still counts as a failure. It sends fewer hopeless calls, which helps any store in an overload. So compare overloads only with one build of the generator |
| A call's context ends at most a hundredth late, where it was a tenth | As strict. A late answer counts as a failure either way |
