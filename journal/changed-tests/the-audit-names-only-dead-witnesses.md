# The audit names a witness as dead only if it is

The audit's operator added `--dead` whenever `recover` asked for it. A witness suffers faults beside those of the groups, so it named some that were only paused or cut off.
The product was right to ask, and the runbook forbids that answer: it can let two eras serve.

Now a group's recover waits for a silent witness. A witness's own recover names only slots in which no second process runs (`TestTheOperatorNamesAsDeadOnlyWhatTheAuditHasEnded`).
No check, limit, load or seed has changed, and the wait counts against the group's minute. The audit no longer recovers a group without one of its witnesses, which it did only by chance.

No second reader has checked this yet.
