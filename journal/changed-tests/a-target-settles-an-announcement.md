# A target settles an announcement before the install

Two scenarios kept an install from the target's records by a fault that began before the move. That fault now holds up [the announcement](../bugs/a-late-parcel-reached-a-target-that-nobody-had-asked.md), so they never reached the state that they check.

- `TestAParcelIsHeldUntilEveryRecordHasTheInstall` caught every note with any holdings. It now catches those that show the hash slot as owned.
- `TestOneRecordAloneSettlesNoStep` cuts the target off from one witness once the first piece is sent. It now also requires that both records are still listed.

No check or limit has changed, and the second one's mutant is still caught.

A second reader (a model) found both as strict: each still waits for its step before the same checks. It did not run the mutant.
