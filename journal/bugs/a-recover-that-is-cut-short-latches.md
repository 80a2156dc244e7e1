# A `recover` that is cut short latches when its dead witness returns

**Found by** seed 251800024 of `TestRandomWithWitnesses`, which has since taken another path. **It is open,** and loses nothing.

**How it shows.** `recover --dead W` founds an era on the record at witness X. The group loses its majority before its first note, so the command has not yet said that it is done. W returns, against the operator's word, and the group latches.

**Cause.** Only that note tells X that W's record has been dropped. So the two still make a whole set, and only X has granted the era.

**Two fixes were weighed, and neither was built.**

- The Take could drop W from X's list. But X alone would then be a whole set for the logs of the old era too. If the founding were lost, those would restart unaided, without the writes that only W had, and with no repair of aliases. That is unsafe.
- A log could fit the set if X has granted its era, its roster lists only X, and it holds W's last entry. That seems safe, but a founder judges records by a log's last position alone, and no model has a recovery of a broken set. By positions alone, the same records are left by a W that was restored to before its Take, and that must latch.

So there is no proof that it cannot be fixed. If W has given a receipt that the log lacks, the latch is right under any rule.

**Test.** `TestOpenBugARecoverThatIsCutShortLatchesWhenItsDeadWitnessReturns`.

**A second reader (a model) agrees that there is no proof.** The two runs look alike only to a founder that goes by positions, and the second fix would have it look at more. The bug stays open.
