# Searches took the gateway past its memory limit

**Found by** an independent tester of the connectors (a model).

**How it showed.** With one group frozen, 60 searches for the references of 60 large records took 2,100 MiB.

**Cause.** A search by a list of IDs, or by a lookup, kept every value until all had come, and took no room for them.

**Fix.** Each value is dropped as it comes, or takes room then if it is wanted. `Client.Find` and `Client.Count` drop theirs too.

**What failed.** At first a search read 64 values together, and kept their room to its end, even for those that it dropped. An independent tester of the fixes (a model) got NF_CONGESTION from twelve searches for 1,000 KB each, among records of 900 kB. Batches now begin with four values and grow to about 4 MiB, and a search keeps room only for what it will return.

**Cost.** A goroutine for each read, and up to two more rounds of reads for small records. Large ones that follow many small ones are still read 64 together.

**Test.** `udsf.TestASearchThatWaitsForAGroupHoldsNoValue` and `udsf.TestASearchHoldsNoRoomForWhatItHasDropped`.
