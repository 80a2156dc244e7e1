# A repeated migrate waits for its hosts

`TestAMigrationSendsTheFilesThatAnEarlierRunCouldNot` ran `migrate` as soon as it had started the hosts. On loopback, a `migrate` that finds no voter starts its own. So the test could pass without sending anything.
Its new twin for shared hosts failed that way in one run of 20: the log of `migrate` said "No voter is running, so this starts them all", and those witnesses took the hosts' ports.

Both now first wait until every data voter runs, as the test beside them does. No check or time limit has changed.

A second reader (a model) found it stricter, by reading. The one new line waits for processes, and not for readiness, so the files still have to be sent.
