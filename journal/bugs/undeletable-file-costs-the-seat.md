# An old file that cannot be deleted makes a voter lose and retake its seat for ever

**Found by** the outside review of `6876a3c`.

**How it showed.** A voter whose old files belonged to root was seated 65 times in 20 s, and `replace` could not take its slot.

**Cause.** Any error in pruning ended the incarnation, and the next one met the same file. Each time that the voter was seated, the operator's order was cleared.

**Fix.** A hidden folder that cannot be emptied, or a subdirectory that may not be renamed, is logged and left. While a claimant that an operator has named is asking, the leader admits no other.

**Cost.** Such files take room until someone deletes them. If the named claimant dies, the slot's own restart waits up to two seconds longer.

**Tests.** `storage.TestAFileThatCannotBeDeletedDoesNotFailTheWriter` and `sim.TestReplaceTakesASlotFromAProcessThatKeepsRetakingIt`.

**A second reader** saw the test of storage fail once a refused rename was an error again, and reran the original case, which no longer shows.
