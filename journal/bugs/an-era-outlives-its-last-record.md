# An era outlives its last record

**Found by** reading the code, before any release had it. About 9,000 random seeds had not met it.

**How it showed.** One record of a pair had been taken, and every member knew that. Then a DROP of the other, which had been proposed earlier, committed.
The era could get no receipt, and did not stop either, so no roll call began and the group refused requests for ever.

**Cause.** A member asked whether its era had ended only when a refusal arrived. It sends nothing more to a record that has refused it, so none did.

**Fix.** It asks in every turn.

**Cost.** A look at two cursors.

**Test.** `TestAnEraStopsIfADropLeavesOnlyARecordThatHasBeenTaken`, which fails without the fix.
