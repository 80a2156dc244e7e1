# After an outage, `EXPIRE ... GT` and `LT` judge by a hidden TTL

**Found by** an independent tester (a model).

**How it showed.** Keys were set with `PXAT`, and their group was down for twelve seconds. `PTTL` then said 9,400. `PEXPIRE k 14400 GT` gave 0, and that key went. With `LT` it gave 1, and the key outlived its date. A key with `TIMER ... EXPIRE` was once misjudged in the same way, with no outage.

**Cause.** `setExpiry` compares with the TTL's deadline, which stood still in the outage, and `applyTTL` then removes [the date's timer](a-key-outlives-its-pxat-after-an-outage.md).

**Fix.** From feature level 8 the leader puts its date into such an op, and the store compares with the time that `PTTL` would show. The date is no argument of the write, so a repeat with an ID is still known.

**Not chosen.** A condition that holds could cancel a named timer with `EXPIRE`, and `NX` and `XX` could count one. The manual promises that only an `EXPIRE` with no condition touches such a timer, and programs may use it as a cap on a sliding TTL.

**Test.** `frontend.TestGTAndLTJudgeByWhatPTTLShows` and `frontend.TestARepeatOfGTAtALaterDateIsTheSameWrite`. The tester's script passes.
