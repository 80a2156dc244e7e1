# One wrong name in `--dead` forked a group

**Found by** an independent reviewer of the design (a model).

**How it showed.** A witness was cut off together with a group's voters. A `recover` on copies asked only for `--dead w1`, and both eras then confirmed writes. The plan said nothing of the voters, without which the witness could do no harm.

**Cause.** A data group's voters needed no naming, since the records fence them. A silent witness's record fences nobody. Nor does one that seems lost because its witness was recovered beside three voters that were only cut off.

**Fix.** Such a plan needs the earlier voters named too, if three of them are not known to have ended. If a witness is silent and the log does not fit the other record, its roster is old, so the whole group must be named. With `roll_call = "fenced"` a survey did not look for those voters at all, and now does while a witness is silent.

**Cost.** A longer flag. An operator who is wrong about both can [still fork the group](../../docs/limits.md#a-witness-wrongly-named-as-dead).

**Test.** `TestAPlanWithoutAWitnessNamesTheVotersThatCouldServeOnItsReceipts`, and `TestVotersThatNoWitnessFencesMustBeNamedAsDead`, which used to expect no names beside lost records.
