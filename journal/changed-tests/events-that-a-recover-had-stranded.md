# Events that a recover had stranded

The simulator excused missing expiry events whenever a `recover` had frozen a group's last hash slots. That excuse is gone. `Fleet.Settle` now lends such a group a hash slot,
as `resize` does, and every event is then required.
A second reader checked this, and found it stricter. The workload of `TestAGroupGivesAwayItsLastHashSlotsThoughSessionsKeepExpiring` was also changed soon after it was written: the first passed with its mutant, and the present one catches that.
