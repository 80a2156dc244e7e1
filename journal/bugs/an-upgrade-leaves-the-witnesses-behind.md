# An upgrade left the witnesses behind

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** `upgrade --finish` succeeded while every witness still ran `85a9e87a`. And no witness ever reached level 6, even in a new fleet, so a fix that needs it was on only in the simulator.

**Cause.** The command and `status` looked only at data groups, and every order for a witness named level 5.

**Fix.** `--finish` needs the witnesses upgraded too, and raises them after the groups. `status` counts those that are behind. A witness that is formed or recovered takes the groups' level, or the newest in a new fleet.

**Cost.** `--finish` needs every witness to serve. A witness has one more signed call.

**Test.** `TestAnUpgradeIsFinishedOnlyWithItsWitnesses`, `TestANewFleetsWitnessesBeginAtTheNewestLevel`.
