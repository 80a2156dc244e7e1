# Two tests that failed by chance

CI refused a commit for these two, which had passed five whole runs before. Neither failure was the product's, and no limit was changed.

| test | cause | change |
|---|---|---|
| `TestWhatEachReleaseHasStoredOpensWhole` | A stored fleet's ports are fixed. The fleet that took the backups ran in the same network on random ports, and in one run of 24 they overlapped. CI's log was cut, so this is the only cause that is known | The backups are restored in `TestEachReleasesBackupIsRestoredWhole`, outside that network, with the same checks |
| `TestAStallIsChargedForAllThatFellDue` | Its clock is fake, but its arrivals are random. About 400 writes fell into the stall, which put its limits about three standard deviations from the mean | Twelve times the rate, on ten times the sessions |

The first guess for the archives was that their dated ID had aged. It had not: a refused ID is still recalled.

A second reader (a model) found both as strict: the same releases, answers and limits. The bench's workload did change, but only its sampling error falls. The overlap of ports remains a likely cause, and not a proved one.
