# Searches took the gateway past its memory limit

**Found by** an independent tester of the connectors (a model).

**How it showed.** With one group frozen, 60 searches for the references of 60 large records took 2,100 MiB.

**Cause.** A search by a list of IDs, or by a lookup, kept every value until all had come, and took no room for them.

**Fix.** Each value is dropped as it comes, or takes room then if it is wanted. `Client.Find` and `Client.Count` drop theirs too.

**Cost.** A goroutine for each read.

**Test.** `udsf.TestASearchThatWaitsForAGroupHoldsNoValue`.
