# One wrong name in `--dead` forked a group

**Found by** an independent reviewer of the design (a model).

**How it showed.** A witness was cut off together with a group's voters. A `recover` on copies asked only for `--dead w1`, and both eras then confirmed writes. The plan said nothing of the voters, without which the witness could do no harm.

**Cause.** A data group's voters needed no naming, since the records fence them. A silent witness's record fences nobody.

**Fix.** Such a plan needs the earlier voters named too, if three of them are not known to have ended. If the log does not fit the other record, its roster is old, so the whole group must be named. With `roll_call = "fenced"` a survey did not look for those voters at all, and now does while a witness is silent.

**Cost.** A longer flag. An operator who is wrong about both can [still fork the group](../../docs/limits.md#a-witness-wrongly-named-as-dead).

**Test.** `TestAPlanWithoutAWitnessNamesTheVotersThatCouldServeOnItsReceipts`.
