# The audit names a witness as dead only if it is

The audit's operator added `--dead` whenever `recover` asked for it. A witness suffers faults beside those of the groups, so it named some that were only paused or cut off.
The product was right to ask, and the runbook forbids that answer: it can let two eras serve.

Now a group's recover waits for a silent witness. A witness's own recover names only slots in which no second process runs (`TestTheOperatorNamesAsDeadOnlyWhatTheAuditHasEnded`).
No check, limit, load or seed has changed, and the wait counts against the group's minute. The audit no longer recovers a group without one of its witnesses, which it did only by chance.

**A second reader, who wrote none of it, found it as strict.** It only takes an action away from the operator. The wait is inside `settle`, and `excuse` stops the clock only for five ready voters, so it does count.
It costs coverage: nothing outside now recovers a data group with `--dead wN`. And one process in a slot counts as the one to be seated, which is true only because a witness's own fault has ended before its operator acts.
