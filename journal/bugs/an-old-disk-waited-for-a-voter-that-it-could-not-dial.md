# An old disk waited for a voter that it could not dial

**Found by** an independent tester of fresh seeds (a model).

**How it showed.** Beside an era of three voters, a superseded disk said `waiting` for ever, and nothing suggested `replace`. It was first [taken for a false alarm](../changed-tests/three-false-alarms-of-the-referee.md).

**Cause.** It takes three slots' word to condemn another era's disk. The third voter could have dialled it, but did not know its address.

**Fix.** While a slot is absent, a voter that an outsider asks for its roster tells the other voters, and they greet it.

**Cost.** A few messages for each such question, with a field that older builds ignore.

**Test.** `TestAnOldDiskIsRefusedThoughTheThirdVoterKnowsNothingOfItsAddress`, and the referee's old check.
