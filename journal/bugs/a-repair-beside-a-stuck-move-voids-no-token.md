# A repair beside a stuck move voided no token

**Found by** an independent tester of suspected bugs (a model).

**How it showed.** After "Every alias is on one session", a token from before the recovery added its alias, and a second session then took the same one.

**Cause.** Beside a stuck move the repair voids tokens one hash slot at a time. It spared itself that if no session carried an alias, though a client may hold a token all the same.

**Fix.** That shortcut is gone.

**Cost.** Beside a stuck move, a fleet with no aliases also makes three writes for each hash slot.

**Test.** `TestARepairVoidsOldTokensThoughNoSessionCarriesAnAlias`.
