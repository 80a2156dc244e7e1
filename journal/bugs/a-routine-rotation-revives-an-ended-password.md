# A routine rotation revived an ended password, and the steps after a theft installed a stolen authority

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** `rotate operator`, from a folder that was behind, undid a colleague's removal of a leaked password. And after a theft in mid-rotation, `rotate authority begin` reported success with the key that had been stolen.

**Cause.** Neither command could tell routine use from a theft.

**Fix.** `--stolen` says which it is. Without it, `rotate operator` undoes nothing. With it, `begin` refuses to go on with an earlier secret.

**Not chosen.** Refusing every repeated `begin`: an interrupted step could no longer be run again.

**Cost.** The steps after a theft need the flag.

**Test.** `TestARotationNeitherUndoesAColleaguesChangeNorPassesAnOldSecretForNew`.
