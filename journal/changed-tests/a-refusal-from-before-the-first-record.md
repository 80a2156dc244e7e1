# A refusal from before the first record

**The alarm.** Seed 930009490 of `TestRandomEnrolment` failed `no-receipt`. A leader refused a claimant at entry 119, when its group had no record, and so needed no receipt.
Later in that turn it applied the entry that lists its first record. The referee sees a refusal only when the turn ends, and judged it by the list as it was then.
The product is right: this is the same as sending the refusal at once, over a slower network.

**The change.** A refusal needs no receipt if the process has applied the entry that gave it its first record in this very turn, and the refusal names an earlier entry.
A refusal that names that entry or a later one, any that leaves in a later turn, and every other kind of answer are judged as before.

**Test.** `TestARefusalFromBeforeTheFirstRecordNeedsNoReceipt` forces that turn, and fails with the old referee. The mutant "a claimant's refusal needs no receipt" is still caught.

A second reader (a model) found it looser by just that case: a claim's refusal, in the turn that applies the first record, at a lower index.
