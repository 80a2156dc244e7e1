# A fenced era seated a voter in a loop

**Found by** a mutant whose scenario would not end.

**How it showed.** In a fenced era, a quorum could not reach the witnesses, and the other voters could. Each of those learned that its era was over, claimed its slot, and was seated again, twenty times a second. Every handoff copies a log.

**Fix.** A voter that the witnesses have fenced waits a second before it claims, which is less than a roll call waits anyway. A pause of 100 ms still gave 136 starts in 20 s. Refusing to join that era again would be wrong: a follower that lags can find that both the records which it knows of have been replaced, in an era that is healthy.

**Test.** `TestAVoterThatKnowsItsEraIsFencedIsNotSeatedInALoop`.
