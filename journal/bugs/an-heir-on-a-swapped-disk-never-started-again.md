# An heir whose disk was swapped never started again

**Found by** an independent tester (a model), at `07abe896`.

**How it showed.** A seated heir's directory was swapped for an empty one, and the voter rebuilt its files there. After a power cut its host did not start it, and its witness of five kept the fleet down.

**Cause.** Only a mark in the data directory said that the heir should run, and the swap took that along.

**Fix.** The host's folder records each heir that runs, too. The record goes when the heir's files are set aside, or the host is no longer that slot's heir.

**Cost.** One more synced file for each heir that starts.

**What failed.** Writing the mark again at each look would have left five seconds in which a power cut had the same result.

**Test.** `TestAnHeirWhoseDiskWasSwappedStartsAgain`.
