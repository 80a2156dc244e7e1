# A second `rotate hints` revoked fresh tokens

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** In twelve rotations in a row, 4 of 1,228 calls got `REVOKED` for a token that had just been issued.

**Cause.** Voters were made to read a rotation's first step, but not its second. One could still issue tokens of the key that the next rotation dropped.

**Fix.** A rotation first has every voter read its files.

**Not chosen.** Keeping three keys. A rotation would then revive a key that had been stolen long before.

**Cost.** One more look at the fleet. A token that is held through two rotations is still refused, which is how a stolen key is ended early.

**Test.** `TestVotersReadTheLastKeyForHintsBeforeTheNextBegins`.
