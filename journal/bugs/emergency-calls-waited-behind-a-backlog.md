# Emergency calls had no priority while a leader caught up

**Found by** the project's own work on [admission](../one-rule-for-admission.md), which left it open.

**How it showed.** On a fake clock, a busy leader had a slow spell of a second. A second later, emergency calls took 250 ms, like all others.

**Cause.** One flag meant three things: steer the budget, apply priorities, and refuse. A leader that catches up must refuse nothing, so it did none of them. Its backlog was in flight, where nothing can pass.

**Fix.** A leader that has had an emergency call in the last ten seconds steers its budget and applies priorities as soon as answers take twice the goal, for three intervals. It refuses only when it is overloaded, as before.
The backlog then waits in the sockets. In that test emergency calls take 16 ms, and the others 277.

**What failed.** Cutting the budget only once the leader was gaining on its backlog gave 107 to 283 ms. By then the backlog was already in flight.

**Cost.** Cuts make rounds smaller, so a real leader may take longer to catch up. That was not measured. A group with no emergency calls is not affected.
An emergency call still waits behind others on its own connection, since those are not refused.

**Tests.** `frontend.TestEmergencyCallsPassTheBacklogOfASlowSpell`, `frontend.TestEmergencyCallsMakeASlowSpellRefuseNothing`.
