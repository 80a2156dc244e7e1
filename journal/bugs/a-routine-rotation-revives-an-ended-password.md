# A routine rotation revived an ended password, and the steps after a theft installed a stolen authority

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** `rotate operator`, from a folder that was behind, undid a colleague's removal of a leaked password. And after a theft in mid-rotation, `rotate authority begin` reported success with the key that had been stolen.

**Cause.** Neither command could tell routine use from a theft.

**Fix.** `--stolen` says which it is. Without it, `rotate operator` undoes nothing. With it, `begin` refuses to go on with an earlier secret.

**Not chosen.** Refusing every repeated `begin`: an interrupted step could no longer be run again.

**What failed.** A tester of the first fix (a model) got past it twice. A command that was paused after its look still overruled the hosts, so now only `--stolen` and `--offline` do.
And `begin` reused a `next-authority.pem` that was left over, which `finish` could also copy over the real key. Both now ignore a key that `ca.pem` does not trust (`TestALeftOverKeyNeverBecomesTheAuthority`).

**Cost.** The steps after a theft need the flag.

**Test.** `TestARotationNeitherUndoesAColleaguesChangeNorPassesAnOldSecretForNew`.
